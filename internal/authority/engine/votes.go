package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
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
	// CometBFT syncs the contents of the last vote and the write-ahead log, but not their names.
	return errors.Join(config.SyncDir(filepath.Dir(s.log.walPath())), config.SyncDir(s.log.cfg.Dir))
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

func (l *Log) walPath() string { return filepath.Join(l.cfg.Dir, "wal", "wal") }

// checkRoom fails on a full disk. CometBFT repairs a torn write-ahead log in place
// as it starts, and without room that would lose the block that it locked.
func (l *Log) checkRoom() error {
	const room = 1 << 20
	path := filepath.Join(l.cfg.Dir, "room")
	return cmp.Or(os.WriteFile(path, make([]byte, room), 0o600), os.Remove(path))
}

// markWAL makes sure that the write-ahead log has the end of height in it. Without
// that mark, a crash in the next height would forget the block that it locked.
func (l *Log) markWAL(height int64) error {
	wal, err := cmtconsensus.NewWAL(l.walPath())
	if err != nil {
		return err
	}
	rest, found, err := wal.SearchForEndHeight(height, &cmtconsensus.WALSearchOptions{IgnoreDataCorruptionErrors: true})
	wal.Group().Close()
	if err != nil { // the mark may well be there, and the lock with it
		return fmt.Errorf("reading the write-ahead log: %w", err)
	} else if found {
		return rest.Close()
	}
	if err := os.RemoveAll(filepath.Dir(l.walPath())); err != nil {
		return err
	}
	if wal, err = cmtconsensus.NewWAL(l.walPath()); err != nil {
		return err
	}
	defer wal.Group().Close()
	return wal.WriteSync(cmtconsensus.EndHeightMessage{Height: height})
}
