package conversation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// ErrBusy means that another command has kept its turn without getting any further.
var ErrBusy = errors.New("another command is still using this conversation")

// Patience ends a command's waits once nothing of the command has moved for its timeout. It is safe for concurrent use.
type Patience struct {
	Timeout time.Duration
	moves   atomic.Uint64

	last, carried atomic.Pointer[stillness]
}

// stillness is how long a wait has gone on since a count of moves.
type stillness struct {
	moves uint64
	time  time.Duration
}

// Moved reports progress.
func (p *Patience) Moved() { p.moves.Add(1) }

// KeepCounting follows a wait that is to begin again. Until something moves, later waits count on from where that has got.
func (p *Patience) KeepCounting() { p.carried.Store(p.last.Load()) }

// onProgress calls tell now and then if the command has moved, until stop returns.
func (p *Patience) onProgress(tell func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var telling sync.WaitGroup
	told := p.moves.Load()
	telling.Go(func() {
		for ctx.Err() == nil {
			select {
			case <-time.After(p.period()):
			case <-ctx.Done():
			}
			if moves := p.moves.Load(); moves != told {
				told = moves
				tell()
			}
		}
	})
	return func() {
		cancel()
		telling.Wait()
	}
}

// period is the time between two looks.
func (p *Patience) period() time.Duration {
	return max(min(p.Timeout/20, time.Second), time.Millisecond)
}

// Limit runs wait. It asks moved now and then for progress that nobody reports.
func (p *Patience) Limit(ctx context.Context, moved func() bool, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	stalled := make(chan bool)
	go func() {
		gaveUp := p.watch(ctx, moved)
		cancel()
		stalled <- gaveUp
	}()
	err := wait(ctx)
	if cancel(); <-stalled && err != nil {
		return fmt.Errorf("no progress for %v: %s%.0w%.0w", p.Timeout, strings.ReplaceAll(err.Error(), context.Canceled.Error(), "gave up"),
			context.DeadlineExceeded, Without(err, context.Canceled))
	}
	return err
}

// watch reports whether the timeout passed before ctx ended. It counts its own looks, so a command that was suspended has its time still.
func (p *Patience) watch(ctx context.Context, moved func() bool) bool {
	period := p.period()
	still, moves := time.Duration(0), p.moves.Load()
	if carried := p.carried.Load(); carried != nil && carried.moves == moves {
		still = carried.time
	}
	defer func() { p.last.Store(&stillness{moves, still}) }()
	for still < p.Timeout {
		select {
		case <-time.After(period):
		case <-ctx.Done():
			return false
		}
		if moved() {
			p.Moved()
		}
		if still += period; p.moves.Load() != moves {
			still, moves = 0, p.moves.Load()
		}
	}
	return true
}

// TakeTurn waits for other commands to finish a job, and calls slow if that takes long. Their progress counts as its own.
func (p *Patience) TakeTurn(ctx context.Context, file *File, job string, slow func()) (done func(), _ error) {
	notice := time.AfterFunc(2*time.Second, slow)
	defer notice.Stop()
	pulse := file.PulseOf(job)
	var unlock func()
	err := p.Limit(ctx, pulse.Heard, func(ctx context.Context) (err error) {
		unlock, err = file.TakeTurn(ctx, job)
		return err
	})
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return nil, ErrBusy
	} else if err != nil {
		return nil, err
	}
	stop := p.onProgress(pulse.Beat)
	return func() { stop(); unlock() }, nil
}

// AwaitLiving is AskTurn for a job that waits for a user. It goes ahead only once the other command has shown no sign of life for limit.
func (f *File) AwaitLiving(ctx context.Context, job string, limit time.Duration) (done func(), _ error) {
	pulse := f.PulseOf(job)
	heard := func() bool { return f.InMemory() || pulse.Heard() } // within one process, none is suspended alone
	var unlock func()
	err := (&Patience{Timeout: limit}).Limit(ctx, heard, func(ctx context.Context) (err error) {
		unlock, err = f.TakeTurn(ctx, job)
		return err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return func() {}, ctx.Err()
	} else if err != nil {
		return nil, err
	}
	living, end := context.WithCancel(context.Background())
	var beating sync.WaitGroup
	beating.Go(func() {
		for living.Err() == nil {
			select {
			case <-time.After(limit / 10):
				pulse.Beat()
			case <-living.Done():
			}
		}
	})
	return func() { end(); beating.Wait(); unlock() }, nil
}
