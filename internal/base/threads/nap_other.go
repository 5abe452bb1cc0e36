//go:build !linux

package threads

import (
	"runtime"
	"time"
)

// Napper is the runtime's own sleep on this system.
type Napper struct{}

// NewNapper returns one that must be closed.
func NewNapper() (*Napper, error) { return &Napper{}, nil }

// Nap sleeps until a time.
func (*Napper) Nap(until time.Time) { time.Sleep(time.Until(until)) }

// Yield gives the other goroutines a turn.
func (*Napper) Yield() { runtime.Gosched() }

// Close does nothing.
func (*Napper) Close() error { return nil }
