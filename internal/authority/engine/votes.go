package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost/internal/base/config"
)

// durableSigner gives out no signature that a power cut could make it forget. CometBFT
// syncs the contents of the last vote and the write-ahead log, but not their names.
type durableSigner struct {
	*privval.FilePV
	log *Log
}

func (s durableSigner) SignVote(chain string, vote *cmtproto.Vote) error {
	return errors.Join(s.FilePV.SignVote(chain, vote), s.syncNames())
}

func (s durableSigner) SignProposal(chain string, proposal *cmtproto.Proposal) error {
	return errors.Join(s.FilePV.SignProposal(chain, proposal), s.syncNames())
}

func (s durableSigner) syncNames() error {
	return errors.Join(config.SyncDir(filepath.Dir(s.log.walPath())), config.SyncDir(s.log.cfg.Dir))
}

// signer remembers its last vote on disk, so that a restart never signs a different one.
func (l *Log) signer(key *p2p.NodeKey) (types.PrivValidator, error) {
	path := filepath.Join(l.cfg.Dir, "last-vote.json")
	signer := durableSigner{privval.NewFilePV(key.PrivKey, "", path), l}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return signer, nil
	} else if err == nil {
		err = cmtjson.Unmarshal(data, &signer.LastSignState)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return signer, nil
}

func (l *Log) walPath() string { return filepath.Join(l.cfg.Dir, "wal", "wal") }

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
