package message

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/reason"
)

var errReplaced = errors.New("another circuit has reached the inbox first")

// predecessor returns the circuit whose term a successor keeps. A term that has delivered after its
// time is not passed on, or an exit could keep a stream for good by hanging up after each receipt.
// The exception is again a next exit that is full.
func (c *connection) predecessor() Circuit {
	c.channel.mu.Lock()
	defer c.channel.mu.Unlock()
	if c.borrowed || c.spent && !c.outstays.Load() {
		return direct{}
	}
	return c.circuit
}

// seekSuccessor dials until a connection completes its handshake, and then ends this one in its
// favour. Messages ride with the handshake only if the exit seems gone, so a race adds little to a network that is only slow.
func (c *connection) seekSuccessor(ctx context.Context) {
	ch := c.channel
	for failures, stalls := 0, 0; ctx.Err() == nil; failures++ {
		next, err := ch.prepare(c.predecessor().Succession(ctx), stalls, errors.Is(c.circuit.Problem(), reason.ExitLost))
		if err == nil {
			c.giveWayTo(ctx, next)
			return
		} else if !errors.Is(err, reason.ExitLost) { // more patience would not have helped there
			stalls++
		}
		select {
		case <-time.After(backoff(err, failures+1, maxBackoff, rand.Float64())):
		case <-ctx.Done():
		}
	}
}

func (c *connection) giveWayTo(race context.Context, next *connection) {
	c.channel.mu.Lock()
	defer c.channel.mu.Unlock()
	if race.Err() == nil {
		c.obey(c.monitor.reprieve(c.see()), nil)
	}
	if race.Err() != nil {
		next.close()
		return
	}
	c.successor = next
	c.fail(errReplaced)
}

// prepare returns a challenger whose handshake is done. An eager one may have sent early data.
func (ch *channel) prepare(ctx context.Context, failures int, eager bool) (*connection, error) {
	c, err := ch.connect(ctx, failures, true)
	if err != nil {
		return nil, err
	}
	return c.shakeHands(ctx, eager)
}

// shakeHands returns a challenger once its handshake is done, or closes it.
func (c *connection) shakeHands(ctx context.Context, eager bool) (_ *connection, err error) {
	ch := c.channel
	watch := func(on bool) {
		ch.mu.Lock()
		defer ch.mu.Unlock()
		c.expect(on)
	}
	watch(true)
	defer watch(false)
	stop := context.AfterFunc(ctx, func() { c.fail(net.ErrClosed) })
	if eager && ch.ahead != nil && c.place.prekey != nil {
		err = c.sendAhead()
	} else {
		err = c.encrypt(false)
	}
	if !stop() && err == nil {
		err = net.ErrClosed
	}
	if err != nil {
		c.judge(err)
		c.close()
		return nil, err
	}
	return c, nil
}

// sendAhead sends a challenger's hello and the first few messages as early data, and awaits the handshake.
func (c *connection) sendAhead() error {
	if err := c.encrypt(true); err != nil {
		return err
	}
	ch := c.channel
	ch.mu.Lock()
	hello, frames := ch.ahead(c)
	ch.mu.Unlock()
	err := c.writeFrames(append([]Frame{hello()}, frames...))
	if err == nil {
		err = c.secure.(*earlySource).awaitHandshake()
	}
	if err != nil {
		return cmp.Or(context.Cause(c.ctx), err)
	}
	return nil
}

// judge tells the circuit how the connection has fared.
func (c *connection) judge(err error) {
	c.channel.mu.Lock()
	defer c.channel.mu.Unlock()
	c.obey(c.monitor.ended(c.see(), err, c.channel.ctx.Err() != nil), nil)
}

// offerNext sends a connection of the next term, or nil if none could be made. While that term's exit itself refuses
// for load, this connection goes on, and the same draw is tried again. No one other relay can feign that refusal.
func (c *connection) offerNext(to chan<- *connection) {
	if !c.awaitWelcome() { // a stream that still waits for room has no place to hand on
		return
	}
	ch := c.channel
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
	ctx := c.circuit.Handover(c.ctx)
	for failures := 1; c.ctx.Err() == nil; failures++ {
		dialled, err := ch.connect(ctx, 0, true)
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

// bequest is the place of a circuit that has ended at its term's end with no heir, as when an epoch has ended under the heir's
// build. The stream's next dials are heirs too, or it would wait at a full relay like a newcomer.
type bequest struct {
	from  Circuit
	until time.Time
}

// follow takes a connection that has ended.
func (b *bequest) follow(ended *connection, heirless bool) {
	const life = time.Minute
	if heirless {
		b.from, b.until = ended.circuit, time.Now().Add(life)
	} else if ended.welcomed {
		*b = bequest{}
	}
}

// claim returns the context for a dial.
func (b *bequest) claim(ctx context.Context) context.Context {
	if time.Now().Before(b.until) {
		return b.from.Handover(ctx)
	}
	return ctx
}

// awaitWelcome reports false if the connection has ended first.
func (c *connection) awaitWelcome() bool {
	welcoming := make(chan struct{})
	c.channel.mu.Lock()
	if c.welcoming = welcoming; c.welcomed {
		close(welcoming)
	}
	c.channel.mu.Unlock()
	select {
	case <-welcoming:
		return true
	case <-c.ctx.Done():
		return false
	}
}

func (c *connection) setDraining(draining bool) {
	c.draining.Store(draining)
	c.channel.wakeWriter()
}

// exitIsFull reports whether a connection's exit has refused it for load. It is false of nil.
func (c *connection) exitIsFull() bool { return c != nil && c.circuit.ExitIsFull() }
