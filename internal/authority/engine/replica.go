package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
)

// replica is CometBFT's view of the log: its stores, in memory, and its executor.
type replica struct {
	*store.BlockStore
	log      *Log
	states   sm.Store
	executor *sm.BlockExecutor
}

type stateStore struct{ sm.Store }

func (s stateStore) Save(state sm.State) error { return s.Store.Save(standalone(state)) }

func (l *Log) newReplica(from sm.State) (*replica, error) {
	r := &replica{
		BlockStore: store.NewBlockStore(dbm.NewMemDB()), log: l,
		states: stateStore{sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{DiscardABCIResponses: true})},
	}
	app := proxy.NewAppConnConsensus(abcicli.NewLocalClient(nil, &application{log: l}), proxy.NopMetrics())
	r.executor = sm.NewBlockExecutor(r.states, cometLogger{Logger: l.cfg.Logger}, app, &mempool.NopMempool{}, sm.EmptyEvidencePool{}, r)
	return r, r.states.Bootstrap(from)
}

// begin starts at the first height.
func (l *Log) begin() error {
	params := types.DefaultConsensusParams()
	params.Block.MaxBytes = MaxEntryBytes + 1<<20
	params.Evidence.MaxAgeNumBlocks, params.Evidence.MaxAgeDuration = 1, 1 // or pruning keeps every header
	genesis := &types.GenesisDoc{ChainID: l.cfg.Name, GenesisTime: time.Unix(1, 0).UTC(), ConsensusParams: params}
	for _, id := range l.cfg.Genesis.Members() {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: publicKey(id), Power: 1})
	}
	state, err := sm.MakeGenesisState(genesis)
	if err == nil {
		l.replica, err = l.newReplica(state)
	}
	return err
}

// restore continues from a checkpoint that is known to be agreed.
func (l *Log) restore(from *checkpoint) error {
	if from.engine.ChainID != l.cfg.Name {
		return fmt.Errorf("belongs to the network %q, not %q", from.engine.ChainID, l.cfg.Name)
	}
	state, err := l.cfg.Decode(from.state)
	if err != nil {
		return err
	}
	parts, err := from.block.MakePartSet(types.BlockPartSizeBytes)
	if err != nil {
		return err
	}
	if l.replica, err = l.newReplica(from.engine); err != nil {
		return err
	}
	l.mu.Lock()
	l.set(state)
	l.mu.Unlock()
	l.replica.BlockStore.SaveBlock(from.block, parts, from.commit)
	if _, err = l.replica.executor.ApplyBlock(from.engine, from.commit.BlockID, from.block); err != nil {
		return err
	}
	l.keep(from)
	return nil
}

// SaveBlock is where the reactor makes a block durable, before it applies the block.
// It has no way to fail but a panic, which stops the reactor.
func (r *replica) SaveBlock(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	agreed, err := r.log.checkpointAfter(block, commit)
	if err == nil {
		err = r.log.save(agreed)
	}
	if err != nil {
		panic(err)
	}
	r.log.keep(agreed)
	r.BlockStore.SaveBlock(block, parts, commit)
}

// checkpointAfter checks that block was agreed as this member's next, and that this program can
// apply it. One that another release agreed to must not replace the last checkpoint that opens.
func (l *Log) checkpointAfter(block *types.Block, commit *types.Commit) (*checkpoint, error) {
	for _, entry := range block.Txs {
		l.mu.Lock()
		_, err := l.try(entry)
		l.mu.Unlock()
		if err != nil && (!errors.Is(err, ErrEarlierRules) || !l.orphaned(block.Height)) {
			return nil, err
		}
	}
	engine, err := l.replica.states.Load()
	if err != nil {
		return nil, err
	}
	return newCheckpoint(engine, l.current().Encode(), block, commit)
}

// save writes the checkpoint.
func (l *Log) save(c *checkpoint) error {
	data, err := c.encoded()
	if err != nil {
		return err
	}
	return config.WriteAtomic(l.checkpointPath(), data, 0o600)
}

func (l *Log) keep(c *checkpoint) {
	if c == l.newest() {
		return
	}
	kept := *l.kept.Load()
	kept = append(slices.Clone(kept[max(0, len(kept)+1-keptBlocks):]), c)
	l.kept.Store(&kept)
}

// application is the ABCI side of the log. Its app hash stays empty, because
// CometBFT follows each change of it with an empty block.
type application struct {
	abci.BaseApplication
	log    *Log
	height int64
}

func (a *application) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	a.log.mu.Lock()
	defer a.log.mu.Unlock()
	if a.log.proposal == nil {
		return &abci.ResponsePrepareProposal{}, nil
	}
	return &abci.ResponsePrepareProposal{Txs: [][]byte{a.log.proposal}}, nil
}

func (a *application) ProcessProposal(_ context.Context, block *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	a.log.mu.Lock()
	defer a.log.mu.Unlock()
	var err error
	if len(block.Txs) > 1 || len(block.Misbehavior) > 0 {
		err = fmt.Errorf("%d entries and %d pieces of evidence in one block", len(block.Txs), len(block.Misbehavior))
	} else if limit := a.log.latestBlockTime(); block.Time.After(limit) {
		err = fmt.Errorf("the block's time, %v, is past %v", block.Time, limit)
	} else if len(block.Txs) == 1 {
		_, err = a.log.try(block.Txs[0])
	}
	if err != nil {
		a.log.cfg.Logger.Warn("refused another authority's proposal", "error", err)
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// latestBlockTime bounds the next block's time. Nothing here reads that time, but each must be later
// than the last, so a proposer could stop the log by going to the last that can be encoded.
// CometBFT's own bound also applies to agreed blocks, which would stop a member whose clock is slow.
func (l *Log) latestBlockTime() time.Time {
	times := []time.Time{l.Now(), time.Now()} // CometBFT stamps votes by the machine's own clock
	if newest := l.newest(); newest != nil {
		times = append(times, newest.block.Time)
	}
	return slices.MaxFunc(times, time.Time.Compare).Add(time.Hour)
}

func (a *application) FinalizeBlock(_ context.Context, block *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	l := a.log
	l.mu.Lock()
	defer l.mu.Unlock()
	a.height = block.Height
	response := &abci.ResponseFinalizeBlock{}
	for _, entry := range block.Txs {
		next, err := l.try(entry)
		if errors.Is(err, ErrEarlierRules) { // its checkpoint was made only if it is orphaned
			next = l.state
		} else if err != nil {
			return nil, err
		}
		response.TxResults = append(response.TxResults, &abci.ExecTxResult{})
		response.ValidatorUpdates = append(powerOf(l.state, next, 0), powerOf(next, l.state, 1)...)
		l.set(next)
	}
	if l.proposal != nil || len(response.ValidatorUpdates) > 0 { // see settling
		signal(l.available)
	}
	return response, nil
}

func (a *application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.log.cfg.OnCommit(a.log.current())
	return &abci.ResponseCommit{RetainHeight: max(0, a.height-keptBlocks)}, nil
}

// powerOf gives power to the members of one state that the other lacks.
func powerOf(one, other State, power int64) []abci.ValidatorUpdate {
	var updates []abci.ValidatorUpdate
	for _, id := range one.Members() {
		if !slices.Contains(other.Members(), id) {
			updates = append(updates, abci.Ed25519ValidatorUpdate(id[:], power))
		}
	}
	return updates
}

func publicKey(id keys.ID) ed25519.PubKey { return id[:] }
