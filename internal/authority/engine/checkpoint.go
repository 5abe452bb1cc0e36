package engine

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	stateproto "github.com/cometbft/cometbft/proto/tendermint/state"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

const (
	checkpointVersion  = 1
	maxCheckpointBytes = 3 * MaxEntryBytes
)

// checkpoint is an agreed block with the states that it follows: all that a
// member needs to take part at the next height, and to help one that is a block behind.
type checkpoint struct {
	engine sm.State
	state  []byte
	block  *types.Block
	commit *types.Commit // differs from member to member
	digest [sha256.Size]byte

	encoded func() ([]byte, error)
}

type checkpointFile struct {
	Version                      int
	Engine, State, Block, Commit []byte
	// Sum covers the two parts that no signature does. An earlier release's file has none.
	Sum []byte `json:",omitempty"`
}

func (f checkpointFile) sum() []byte {
	engineHash, stateHash := sha256.Sum256(f.Engine), sha256.Sum256(f.State)
	return append(engineHash[:], stateHash[:]...)
}

// standalone makes a state the same on every member, and stops its store from
// pointing back at heights that are pruned, or that a restored member never had.
func standalone(s sm.State) sm.State {
	s.Version.Software = ""
	s.LastHeightValidatorsChanged, s.LastHeightConsensusParamsChanged = s.LastBlockHeight+2, s.LastBlockHeight+1
	return s
}

func newCheckpoint(engine sm.State, state []byte, block *types.Block, commit *types.Commit) (*checkpoint, error) {
	engine = standalone(engine)
	if block.Height != engine.LastBlockHeight+1 {
		return nil, errors.New("the block does not follow the state")
	}
	if err := engine.Validators.VerifyCommit(engine.ChainID, commit.BlockID, block.Height, commit); err != nil {
		return nil, err
	}
	if !block.HashesTo(commit.BlockID.Hash) {
		return nil, errors.New("the commit is for another block")
	}
	engineHash, stateHash := sha256.Sum256(engine.Bytes()), sha256.Sum256(state)
	digest := sha256.Sum256(append(append(engineHash[:], stateHash[:]...), block.Hash()...))
	c := &checkpoint{engine: engine, state: state, block: block, commit: commit, digest: digest}
	c.encoded = sync.OnceValues(c.encode)
	return c, nil
}

func (c *checkpoint) encode() ([]byte, error) {
	block, err := c.block.ToProto()
	if err != nil {
		return nil, err
	}
	blockBytes, blockErr := block.Marshal()
	commitBytes, commitErr := c.commit.ToProto().Marshal()
	if err := cmp.Or(blockErr, commitErr); err != nil {
		return nil, err
	}
	file := checkpointFile{Version: checkpointVersion, Engine: c.engine.Bytes(), State: c.state, Block: blockBytes, Commit: commitBytes}
	file.Sum = file.sum()
	return json.Marshal(file)
}

// decodeCheckpoint checks that the parts fit each other, not that the members agreed on them.
func decodeCheckpoint(data []byte) (decoded *checkpoint, err error) {
	defer func() { // CometBFT's types panic on some values that its own store never holds
		if cause := recover(); cause != nil {
			decoded, err = nil, fmt.Errorf("malformed checkpoint: %v", cause)
		}
	}()
	var file checkpointFile
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, err
	}
	if file.Version != checkpointVersion {
		return nil, fmt.Errorf("checkpoint version %d, not %d", file.Version, checkpointVersion)
	}
	if file.Sum != nil && !bytes.Equal(file.Sum, file.sum()) {
		return nil, errors.New("the checkpoint is damaged")
	}
	var engineProto stateproto.State
	var blockProto cmtproto.Block
	if err := cmp.Or(engineProto.Unmarshal(file.Engine), blockProto.Unmarshal(file.Block)); err != nil {
		return nil, err
	}
	engine, engineErr := sm.FromProto(&engineProto)
	block, blockErr := types.BlockFromProto(&blockProto)
	commit, commitErr := decodeCommit(file.Commit)
	if err := cmp.Or(engineErr, blockErr, commitErr); err != nil {
		return nil, err
	}
	return newCheckpoint(*engine, file.State, block, commit)
}

func decodeCommit(data []byte) (*types.Commit, error) {
	var commit cmtproto.Commit
	if err := commit.Unmarshal(data); err != nil {
		return nil, err
	}
	return types.CommitFromProto(&commit)
}
