package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// patience ends a command's waits once nothing of the command has moved for its timeout. It is safe for concurrent use.
type patience struct {
	timeout time.Duration
	moves   atomic.Uint64
}

func (p *patience) moved() { p.moves.Add(1) }

// onProgress calls tell now and then if the command has moved, until stop returns.
func (p *patience) onProgress(tell func()) (stop func()) {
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
func (p *patience) period() time.Duration {
	return max(min(p.timeout/20, time.Second), time.Millisecond)
}

// limit runs wait. It asks moved now and then for progress that nobody reports.
func (p *patience) limit(ctx context.Context, moved func() bool, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	stalled := make(chan bool)
	go func() {
		gaveUp := p.watch(ctx, moved)
		cancel()
		stalled <- gaveUp
	}()
	err := wait(ctx)
	if cancel(); <-stalled && err != nil {
		return fmt.Errorf("no progress for %v: %w", p.timeout, err)
	}
	return err
}

// watch reports whether the timeout passed before ctx ended. It counts its own looks, so a command that was suspended has its time still.
func (p *patience) watch(ctx context.Context, moved func() bool) bool {
	period := p.period()
	for still, moves := time.Duration(0), p.moves.Load(); still < p.timeout; {
		select {
		case <-time.After(period):
		case <-ctx.Done():
			return false
		}
		if moved() {
			p.moved()
		}
		if still += period; p.moves.Load() != moves {
			still, moves = 0, p.moves.Load()
		}
	}
	return true
}
