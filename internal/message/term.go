package message

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Outgoing is what a stream asks of its circuits when a term ends.
type Outgoing interface {
	// Handover returns the context in which to dial the circuit for which this one will be given up.
	Handover(context.Context) context.Context
	// ExitIsFull reports whether the exit has refused the circuit for load.
	ExitIsFull() bool
}

// offerNext sends a connection of the next term, or nil if none could be made. While that term's exit itself refuses
// for load, this connection goes on, and the same draw is tried again. No one other relay can feign that refusal.
func (c *connection) offerNext(to chan<- *connection) {
	s := c.stream
	var attempt atomic.Pointer[connection]
	drain := time.NewTicker(overlap)
	c.helpers.Go(func() {
		defer drain.Stop()
		for c.ctx.Err() == nil {
			select {
			case <-drain.C:
				c.setDraining(!attempt.Load().exitIsFull())
			case <-c.ctx.Done():
			}
		}
	})
	var next *connection
	ctx := c.ctx
	if circuit, ok := c.raw.(Outgoing); ok {
		ctx = circuit.Handover(ctx)
	}
	for failures := 1; c.ctx.Err() == nil; failures++ {
		dialled, err := s.connect(ctx, 0, true)
		if attempt.Store(dialled); err == nil {
			next, err = dialled.shakeHands(c.ctx, false)
		}
		full := dialled.exitIsFull()
		cutShort := c.ctx.Err() != nil && !c.draining.Load()
		if c.outstays.Store(full || cutShort && c.outstays.Load()); err == nil || !full {
			break
		}
		pause := backoff(err, failures, maxBackoff, rand.Float64())
		drain.Reset(pause + overlap)
		c.setDraining(false)
		select {
		case <-time.After(pause):
		case <-c.ctx.Done():
		}
	}
	select {
	case to <- next:
	case <-c.ctx.Done():
		if next != nil {
			next.close()
		}
	}
}

func (c *connection) setDraining(draining bool) {
	c.draining.Store(draining)
	c.stream.wakeWriter()
}

// exitIsFull reports whether a connection's exit has refused it for load. It is false of nil.
func (c *connection) exitIsFull() bool {
	if c == nil {
		return false
	}
	circuit, ok := c.raw.(Outgoing)
	return ok && circuit.ExitIsFull()
}
