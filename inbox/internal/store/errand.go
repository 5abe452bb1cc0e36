package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/store/route"
)

// A commit that woke a goroutine for each of its messages would have all of them wait for the same few locks.
// So chat is saved by errands, for which nobody waits. One goroutine ends all those of a commit.
type errand struct {
	operation
	store    *Store
	shard    *shard
	lead     *route.Lead // nil unless the store is replicated
	ctx      context.Context
	batch    Batch
	then     func(*Batch, Outcome, error)
	outcome  Outcome     // the lane's, until it has finished the operation
	err      error       // likewise
	place    int         // in the open ones
	stranded atomic.Bool // it has been taken away from its lane
}

// errands are a lane's.
type errands struct {
	mu       sync.Mutex
	open     []*errand
	finished []*errand
	ending   bool        // a goroutine is at work on those
	watching bool        // and another waits for the end of the lane, or of its lead
	lead     *route.Lead // that one
}

// AppendThen is Append, but returns at once. It calls then on another goroutine, which others share and which must not be kept waiting.
// Once ctx has ended the batch may be skipped, but then is called only when the store has let go of it, or another machine leads.
func (store *Store) AppendThen(ctx context.Context, batch Batch, then func(*Batch, Outcome, error)) {
	e := &errand{operation: batch.operation(), store: store, ctx: ctx, batch: batch, then: then}
	if store.replicas == nil {
		e.shard = store.shards[store.of(batch.Stream)]
	} else {
		e.lead = store.replicas.Router.Lead(store.of(batch.Stream))
		e.shard, _ = e.lead.Local.(*shard)
	}
	if e.shard == nil || e.shard.lacksClearance() || !e.shard.lane.errands.add(e) {
		go func() {
			outcome, err := store.Append(ctx, e.batch)
			then(&e.batch, outcome, err)
		}()
	}
}

// add reports whether the errand is in its lane's queue.
func (all *errands) add(e *errand) bool {
	e.apply, e.errand, e.queued = e.take, e, time.Now()
	all.mu.Lock()
	defer all.mu.Unlock()
	select {
	case e.shard.lane.groups.queueFor(&e.operation) <- &e.operation:
	default:
		return false
	}
	e.place, all.open = len(all.open), append(all.open, e)
	if !all.watching || all.lead != e.lead {
		all.watching, all.lead = true, e.lead
		go all.watch(e.shard, e.lead)
	}
	return true
}

func (e *errand) take(t *txn) {
	if e.outcome, e.err = (Outcome{}), e.abandoned(e.ctx); e.err == nil && !e.stranded.Load() {
		e.outcome = e.shard.take(t, t.stream(e.batch.Stream), e.batch, true)
	}
}

// whileLeading runs call with a context that also ends with the lead, if there is one.
func whileLeading(ctx context.Context, lead *route.Lead, call func(context.Context) error) error {
	if lead == nil {
		return call(ctx)
	}
	return lead.Run(ctx, call)
}

// watch takes the errands away from a lane that will not finish them, since it has stopped, or hangs while another machine leads.
func (all *errands) watch(s *shard, lead *route.Lead) {
	_ = whileLeading(context.Background(), lead, func(ctx context.Context) error {
		select {
		case <-s.lane.stopped:
		case <-ctx.Done():
		}
		return nil
	})
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, e := range all.open {
		e.stranded.Store(true)
		go e.carryOn(Outcome{}, ErrClosed)
	}
	all.open, all.watching = nil, false
}

// finish is the lane's word on an errand's commit.
func (all *errands) finish(e *errand, err error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if e.stranded.Load() {
		return
	}
	last := len(all.open) - 1
	all.open[e.place], all.open[last].place = all.open[last], e.place
	all.open[last], all.open = nil, all.open[:last]
	if err != nil {
		e.outcome, e.err = Outcome{}, err
	}
	if all.finished = append(all.finished, e); !all.ending {
		all.ending = true
		go all.end()
	}
}

func (all *errands) end() {
	for {
		all.mu.Lock()
		finished := all.finished
		all.finished, all.ending = nil, len(finished) > 0
		if all.mu.Unlock(); len(finished) == 0 {
			return
		}
		for _, e := range finished {
			if e.err == nil && !e.outcome.unchecked {
				e.then(&e.batch, e.outcome, nil)
			} else {
				go e.carryOn(e.outcome, e.err)
			}
		}
	}
}

// carryOn does the rest of an Append whose first commit has not settled it.
func (e *errand) carryOn(outcome Outcome, failure error) {
	err := whileLeading(e.ctx, e.lead, func(ctx context.Context) (err error) {
		outcome, err = e.shard.saveAfter(ctx, e.batch, outcome, failure)
		return err
	})
	if e.lead != nil && isInterruption(err) {
		outcome, err = e.store.appendAtLeader(e.ctx, &appendCall{repetition: repetition{true}, batch: e.batch})
	}
	e.then(&e.batch, outcome, err)
}
