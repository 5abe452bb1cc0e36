package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"lanternpost/internal/base/config"
)

// durableSigner gives out no signature that a power cut could make it forget, and none
// that contradicts one which its disk has forgotten.
type durableSigner struct {
	*privval.FilePV
	log *Log
}

func (s durableSigner) SignVote(chain string, vote *cmtproto.Vote) error {
	return s.sign(ofVote(vote), func() error { return s.FilePV.SignVote(chain, vote) })
}

func (s durableSigner) SignProposal(chain string, proposal *cmtproto.Proposal) error {
	return s.sign(ofProposal(proposal), func() error { return s.FilePV.SignProposal(chain, proposal) })
}

func (s durableSigner) sign(next signature, sign func() error) error {
	if err := s.log.signed.allow(next, s.onDisk()); err != nil {
		return err
	}
	if err := sign(); err != nil {
		return err
	}
	s.log.signed.add(next)
	return config.SyncDir(s.log.cfg.Dir) // CometBFT syncs the contents of the last vote, but not its name
}

func (s durableSigner) onDisk() signature {
	return signature{height: s.LastSignState.Height, round: s.LastSignState.Round, step: s.LastSignState.Step}
}

// signer remembers its last vote on disk, so that a restart never signs a different one.
func (l *Log) signer() (durableSigner, error) {
	path := filepath.Join(l.cfg.Dir, "last-vote.json")
	signer := durableSigner{privval.NewFilePV(l.nodeKey().PrivKey, "", path), l}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return signer, nil
	} else if err != nil {
		return signer, err
	}
	if err := cmtjson.Unmarshal(data, &signer.LastSignState); err != nil {
		return signer, fmt.Errorf("%s: %w; remove that file alone, and the other authorities show this one its votes", path, err)
	}
	return signer, nil
}

// checkRoom fails on a full disk, so that the member says so before it is relied on to vote.
func (l *Log) checkRoom() error {
	const room = 1 << 20
	path := filepath.Join(l.cfg.Dir, "room")
	return cmp.Or(os.WriteFile(path, make([]byte, room), 0o600), os.Remove(path))
}
