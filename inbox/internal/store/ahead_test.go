package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

var errNotWritten = errors.New("the commit was not written")

// halting is an embedded database that calls beforeWrite between a transaction's rules and its writing.
type halting struct {
	kv.DB
	kv.Peeker
	beforeWrite atomic.Pointer[func() error]
}

func newHalting(t *testing.T) *halting {
	db := testkit.Must(embedded.Open(vfs.Default, t.TempDir(), 16<<20, slog.New(slog.DiscardHandler)))
	return &halting{DB: db, Peeker: db.(kv.Peeker)}
}

func (*halting) Free() (int64, error) { return math.MaxInt64, nil }

func (h *halting) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	return h.DB.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		changes, err := change(tx)
		if hook := h.beforeWrite.Load(); hook != nil && err == nil && len(changes.Writes) > 0 {
			err = (*hook)()
		}
		return changes, err
	})
}

// holdNext keeps the next commit from being written until it is sent an outcome.
func (h *halting) holdNext() (held chan struct{}, outcome chan error) {
	held, outcome = make(chan struct{}), make(chan error)
	h.beforeWrite.Store(new(func() error {
		h.beforeWrite.Store(nil)
		close(held)
		return <-outcome
	}))
	return held, outcome
}

func TestRulesRunAheadOfACommitAndAgainIfItFails(t *testing.T) {
	for failure, wantSeen := range map[error]uint64{nil: aheadRows, errNotWritten: 0} {
		db := newHalting(t)
		p, s := start(t, db, roomy), newSource(1)
		held, outcome := db.holdNext()
		var runs atomic.Int64
		var seen uint64
		testkit.Must(0, together(3, func(i int) (err error) {
			switch i {
			case 0:
				testkit.Eventually(t, "the next rules to run", func() bool { return runs.Load() == 1 })
				outcome <- failure
			case 1:
				if _, err := p.Append(t.Context(), s.batch(repeated(aheadRows, "x")...)); !errors.Is(err, failure) {
					t.Errorf("the first commit gave %v", err)
				}
			case 2:
				<-held
				seen, err = onStream(t.Context(), p.shards[0], s.id, operation{}, func(_ *txn, s *stream) (uint64, error) {
					runs.Add(1)
					return s.Messages.Count, nil
				})
			}
			return err
		}))
		if again := runs.Load() > 1; seen != wantSeen || again != (failure != nil) {
			t.Errorf("after a commit that gave %v, the next saw %d messages in run %d", failure, seen, runs.Load())
		}
	}
}

func TestAReplyIsReadWithoutTheTurnButOnlyOnceItIsDurable(t *testing.T) {
	db := newHalting(t)
	p, s := start(t, db, roomy), newSource(1)
	p.send(s)
	testkit.Must(p.reply(s, []byte("saved"), ""))
	held, outcome := db.holdNext()
	ended := make(chan error)
	go func() {
		_, err := p.reply(s, []byte("never saved"), "")
		ended <- err
	}()
	<-held
	during := p.pending(s, 10)
	outcome <- errNotWritten
	if err := <-ended; err == nil || len(during) != 1 || len(p.pending(s, 10)) != 1 {
		t.Errorf("the second reply gave %v; the source got %d meanwhile, and then %d", err, len(during), len(p.pending(s, 10)))
	}
}

func TestOverlappingCommitsThatOftenFailLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	const sources, batches, length = 8, 6, 600
	db := newHalting(t)
	p, random := start(t, db, roomy), rand.New(rand.NewPCG(4, 5))
	db.beforeWrite.Store(new(func() error {
		if time.Sleep(3 * aheadPause); random.IntN(4) == 0 {
			return errNotWritten
		}
		return nil
	}))
	testkit.Must(0, together(1+sources, func(i int) error {
		for s := newSource(i); i > 0 && s.saved.Number < batches*length; {
			if outcome, err := p.Append(t.Context(), s.batch(repeated(length, "x")...)); err == nil && outcome.Refusal != 0 {
				return outcome.Refusal
			} else if err == nil {
				s.saved, s.marks = outcome.Saved, s.marks.Replace(s.marks, outcome.Mark)
			}
			time.Sleep(time.Duration(i) * aheadPause)
		}
		if i > 0 {
			return nil
		}
		return p.readInOrder(sources * batches * length)
	}))
	db.beforeWrite.Store(nil)
	if p.trimAll(); p.status().Bytes != p.status().Remembered {
		t.Errorf("with all deleted, the status is %+v", p.status())
	}
}

// readInOrder reads and deletes so many messages, and repeats a step that fails.
func (p process) readInOrder(count int) error {
	last := map[[16]byte]uint64{}
	for step := (Step{Delete: true}); count > 0; {
		page, err := p.Next(p.t.Context(), "service", step)
		if errors.Is(err, errNotWritten) {
			continue
		} else if err != nil {
			return err
		}
		step.Ack, count = nil, count-len(page)
		for _, entry := range page {
			if last[entry.Stream]++; entry.Number != last[entry.Stream] {
				return fmt.Errorf("message %d came in place of %d", entry.Number, last[entry.Stream])
			}
			step.Ack = append(step.Ack, entry.Ref())
		}
	}
	return nil
}
