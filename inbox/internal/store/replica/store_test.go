package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// newsroom runs the store's own rules on whichever machine leads. Each process opens its store when it first does, and keeps it.
type newsroom struct {
	*cluster
	mu     sync.Mutex
	stores map[*Group]*store.Store

	ending   atomic.Bool
	answered [sources]atomic.Uint64 // replies that each source has taken
}

const sources = 6

func (n *newsroom) storeOf(ctx context.Context, g *Group) (_ *store.Store, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stores[g] == nil {
		limits := store.Limits{Quota: 1 << 30, Capacity: math.MaxInt64, Retention: math.MaxInt64, Burst: 1000}
		n.stores[g], err = store.Open(ctx, []kv.DB{g.DB()}, store.Options{Limits: limits, Clocks: store.SystemClocks(), Logger: quiet})
	}
	return n.stores[g], err
}

// call repeats a call until it succeeds, and reports whether the test goes on. It stays with a machine for as long as that
// claims to lead, so deposed leaders are asked too.
func (n *newsroom) call(last **Group, do func(context.Context, *store.Store) error) bool {
	for limit := time.Now().Add(testkit.Patience); !n.t.Failed(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			n.t.Error("the store does not answer")
		} else if *last == nil {
			_, *last = n.leading(0)
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		s, err := n.storeOf(ctx, *last)
		if err == nil {
			err = do(ctx, s)
		}
		if cancel(); err == nil {
			return true
		} else if *last = nil; !errors.Is(err, kv.ErrUnavailable) && !errors.Is(err, context.DeadlineExceeded) {
			n.t.Error(err)
		}
	}
	return false
}

func textOf(id message.StreamID, number uint64) []byte {
	sum := sha256.Sum256(fmt.Append(nil, id, number))
	return sum[:]
}

// converse sends one message at a time, and waits for its reply. It shows its marks, so the store would tell it of any loss.
func (n *newsroom) converse(source int) {
	var at *Group
	batch := store.Batch{Stream: message.StreamID{0: 1, 15: byte(source)}}
	for number := uint64(1); !n.ending.Load(); number++ {
		body := textOf(batch.Stream, number)
		sum := sha256.Sum256(append(batch.After.Hash[:], body...))
		position := message.Position{Number: number, Hash: message.Hash(sum[:])}
		batch.Messages = []store.Incoming{{Position: position, Body: body}}
		var outcome store.Outcome
		if !n.call(&at, func(ctx context.Context, s *store.Store) (err error) {
			outcome, err = s.Append(ctx, batch)
			return err
		}) {
			return
		} else if outcome.Refusal != 0 || outcome.Saved != position || !outcome.Checked {
			n.t.Errorf("message %d: %+v", number, outcome)
			return
		}
		batch.After, batch.Shown = position, batch.Shown.Replace(batch.Shown, outcome.Mark)
		var replies []store.Reply
		var newest message.Standing
		for ; len(replies) == 0; time.Sleep(time.Millisecond) {
			if !n.call(&at, func(ctx context.Context, s *store.Store) (err error) {
				replies, newest, err = s.Pending(ctx, batch.Stream, batch.Shown, batch.Taken.Number, 0, 10)
				return err
			}) {
				return
			}
		}
		if len(replies) != 1 || replies[0].Number != number || !bytes.Equal(replies[0].Body, body) {
			n.t.Errorf("message %d has %d replies, of which the first is number %d", number, len(replies), replies[0].Number)
			return
		}
		batch.Shown, batch.Taken, batch.Kept = batch.Shown.Replace(batch.Shown, newest.Mark), replies[0].Position, number
		n.answered[source].Store(number)
	}
}

// serve is a consumer that echoes each message and deletes it. It must get each once, in order.
func (n *newsroom) serve(stop *atomic.Bool) {
	var at *Group
	read, step := map[message.StreamID]uint64{}, store.Step{Delete: true}
	for !stop.Load() || step.Ack != nil {
		var page []store.Entry
		if !n.call(&at, func(ctx context.Context, s *store.Store) (err error) {
			page, err = s.Next(ctx, "desk", step)
			return err
		}) {
			return
		}
		step.Ack = nil
		for _, entry := range page {
			if read[entry.Stream]++; entry.Number != read[entry.Stream] || !bytes.Equal(entry.Body, textOf(entry.Stream, entry.Number)) {
				n.t.Errorf("message %d came in the place of %d", entry.Number, read[entry.Stream])
			}
			n.call(&at, func(ctx context.Context, s *store.Store) error {
				_, err := s.Reply(ctx, store.Draft{Stream: entry.Stream, Body: entry.Body, Key: entry.ID.String(), Erase: true})
				return err
			})
			step.Ack = append(step.Ack, entry.Ref())
		}
		time.Sleep(time.Millisecond)
	}
}

// awaitProgress waits until every source has had a few more replies.
func (n *newsroom) awaitProgress() {
	n.t.Helper()
	for i := range n.answered {
		goal := n.answered[i].Load() + 3
		testkit.Eventually(n.t, "replies", func() bool { return n.answered[i].Load() >= goal || n.t.Failed() })
	}
}

func TestTheStoresRulesHoldThroughFaults(t *testing.T) {
	t.Parallel()
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			n := &newsroom{cluster: startCluster(t), stores: map[*Group]*store.Store{}}
			var talking, serving sync.WaitGroup
			var stop atomic.Bool
			for source := range sources {
				talking.Go(func() { n.converse(source) })
			}
			serving.Go(func() { n.serve(&stop) })
			end := func() {
				n.ending.Store(true)
				talking.Wait()
				stop.Store(true)
				serving.Wait()
			}
			defer n.closeStores()
			defer end()
			for round := range 3 {
				n.awaitProgress()
				victim := n.leader()
				if round == 1 {
					victim, _ = victim.others()
				}
				mend := fault.strike(victim)
				n.awaitProgress()
				mend()
				n.settle()
			}
			end()
			n.checkErased(textOf(message.StreamID{0: 1}, n.answered[0].Load()-1))
		})
	}
}

func (n *newsroom) checkErased(text []byte) {
	var at *Group
	testkit.Eventually(n.t, "a sweep to erase a deleted text everywhere", func() bool {
		n.call(&at, func(ctx context.Context, s *store.Store) error {
			_, err := s.Sweep(ctx)
			return err
		})
		left := false
		for _, m := range n.machines {
			left = left || holds(m.disk().image(100), m.root, text)
		}
		return !left || n.t.Failed()
	})
}

func (n *newsroom) closeStores() {
	for _, s := range n.stores {
		if s != nil {
			_ = s.Close() // only the leader's can erase
		}
	}
}
