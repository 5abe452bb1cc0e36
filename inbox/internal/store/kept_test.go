package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// narrow is a database that takes only so many writes at once, and whose commits wait while gate is set.
type narrow struct {
	*memory
	most    int64
	refused atomic.Int64
	gate    atomic.Pointer[chan struct{}]
}

func newNarrow(most int64) *narrow { return &narrow{memory: newMemory(), most: most} }

func (n *narrow) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	if gate := n.gate.Load(); gate != nil {
		<-*gate
	}
	return n.memory.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		changes, err := change(tx)
		if int64(len(changes.Writes)) > n.most {
			n.refused.Add(1)
			return kv.Changes{}, kv.ErrTooLarge
		}
		return changes, err
	})
}

// inOneGroup lets calls queue up behind a commit, in virtual time.
func (n *narrow) inOneGroup(p process, count int, call func(i int)) {
	gate := make(chan struct{})
	n.gate.Store(&gate)
	var calls sync.WaitGroup
	calls.Go(func() { p.send(newSource(1 << 15)) })
	for i := range count {
		synctest.Wait()
		calls.Go(func() { call(i) })
	}
	synctest.Wait()
	close(gate)
	calls.Wait()
}

func startInBubble(t *testing.T, db kv.DB) process {
	p := process{t: t, passed: new(atomic.Int64)}
	p.Store = testkit.Must(Open(t.Context(), []kv.DB{db}, Options{Limits: roomy, Logger: slog.New(slog.DiscardHandler), Clocks: Clocks{
		Now: time.Now, Uptime: func() time.Duration { return time.Duration(time.Now().UnixNano()) },
	}}))
	t.Cleanup(func() { p.Close() })
	return p
}

// postErased gives a source so many replies that are erased once it has kept them, and has it take them.
func (p process) postErased(s *source, count int) {
	p.send(s, []byte("ask"))
	drafts := make([]Draft, count)
	for i := range drafts {
		drafts[i] = Draft{Stream: s.id, Erase: true}
	}
	for _, result := range p.ReplyAll(p.t.Context(), drafts) {
		testkit.Must(0, result.Err)
	}
	s.Taken = p.pending(s, count)[count-1].Position
}

func TestKeepsOfAnySizeAreRecordedAtOnceAndErasedInSteps(t *testing.T) {
	for _, c := range []struct{ streams, each int }{{1, 40 * deleteStep}, {40, deleteStep}} {
		synctest.Test(t, func(t *testing.T) {
			db := newNarrow(erasingWrites + deleteStep)
			p, sources := startInBubble(t, db), make([]*source, c.streams)
			for i := range sources {
				sources[i] = newSource(i)
				p.postErased(sources[i], c.each)
			}
			db.inOneGroup(p, c.streams, func(i int) {
				sources[i].Kept = uint64(c.each)
				if outcome, err := p.Append(t.Context(), sources[i].batch()); err != nil || outcome.Kept != uint64(c.each) {
					t.Errorf("%+v: it has kept %d: %v", c, outcome.Kept, err)
				}
			})
			testkit.Must(p.Sweep(t.Context()))
			if rows, _ := db.size(tableReply, tableUnerased); rows > 0 || db.refused.Load() > 0 {
				t.Errorf("%+v: %d rows are left, and %d commits were too large", c, rows, db.refused.Load())
			}
		})
	}
}

func TestTinyMessagesAndRepliesHaveAWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := newNarrow(70_000)
		p := startInBubble(t, db)
		db.inOneGroup(p, 40, func(i int) { p.send(newSource(i), repeated(1000, "")...) })
		db.inOneGroup(p, 10, func(i int) {
			drafts := make([]Draft, MaxPage)
			for n := range drafts {
				drafts[n] = Draft{Stream: newSource(n % 40).id, Key: fmt.Sprint(i, " ", n)}
			}
			testkit.Must(0, p.ReplyAll(t.Context(), drafts)[0].Err)
		})
		if db.refused.Load() > 0 {
			t.Errorf("%d commits were too large", db.refused.Load())
		}
	})
}

func TestAHelloPassesABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog = 4 * groupBytes / bulkSize
		db := newNarrow(1 << 20)
		p := startInBubble(t, db)
		db.inOneGroup(p, backlog+1, func(i int) {
			batch := newSource(i).batch(make([]byte, bulkSize))
			if i == backlog {
				batch.First, batch.Messages = true, chained(batch.After, []byte("hello"))
			}
			testkit.Must(p.Append(t.Context(), batch))
		})
		if ahead := slices.IndexFunc(p.entries(), func(e Entry) bool { return string(e.Body) == "hello" }); ahead < 0 || ahead > backlog/2 {
			t.Errorf("%d of %d went first", ahead, backlog)
		}
	})
}

func TestAnOperationThatFailsTakesNoOtherWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := newNarrow(100)
		p, large, broken := startInBubble(t, db), 3, 5
		p.send(newSource(broken))
		db.rows[string(streamKey(p.shards[0].alias(newSource(broken).id)))] = []byte{1}
		db.inOneGroup(p, 8, func(i int) {
			count, want := 1, map[int]error{large: kv.ErrTooLarge, broken: errDamaged}[i]
			if i == large {
				count = 200
			}
			if _, err := p.Append(t.Context(), newSource(i).batch(repeated(count, "text")...)); !errors.Is(err, want) {
				t.Errorf("call %d gets %v, want %v", i, err, want)
			}
		})
	})
}
