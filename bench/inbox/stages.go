package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// stages show which part of forwarding falls behind.
type stages struct{ reading, replying, deleting stage }

type stage struct{ calls, messages, spent atomic.Int64 }

func (s *stage) note(messages int, began time.Time) {
	s.calls.Add(1)
	s.messages.Add(int64(messages))
	s.spent.Add(int64(time.Since(began)))
}

// take describes the calls that ended in the last period.
func (s *stage) take(period time.Duration) string {
	calls, messages := max(1, s.calls.Swap(0)), s.messages.Swap(0)
	return fmt.Sprintf("%.0f a second (%d in %d ms a call)", float64(messages)/period.Seconds(), messages/calls, time.Duration(s.spent.Swap(0)/calls).Milliseconds())
}

// report prints nothing if the period is 0.
func (s *stages) report(ctx context.Context, period time.Duration) {
	for ticks := time.Tick(period); ; {
		select {
		case now := <-ticks:
			fmt.Printf("%s read %s, answered %s, deleted %s\n", now.Format(time.TimeOnly), s.reading.take(period), s.replying.take(period), s.deleting.take(period))
		case <-ctx.Done():
			return
		}
	}
}
