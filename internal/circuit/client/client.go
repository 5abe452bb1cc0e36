// Package client builds circuits and keeps them working. A Client is one socket, a
// User has two entries, a Session has one path at a time, and a Conn is one circuit.
// Exported methods take the Endpoint's lock, and all else runs under it.
package client

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/circuit/pipe"
	"lanternpost/internal/directory"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/udp"
)

const (
	// Each user adds userMemory to a client's budget for cells.
	baseMemory, userMemory           = 128 << 20, 1 << 20
	closeLinger                      = 2 * time.Second
	firstReadPause, longestReadPause = 10 * time.Millisecond, time.Second

	// DefaultKeepAlive holds a NAT's mapping open. Entries close a link that is idle for much over MaxKeepAlive.
	DefaultKeepAlive, MinKeepAlive, MaxKeepAlive = 25 * time.Second, time.Second, 100 * time.Second
)

// Config describes a client.
type Config struct {
	Socket udp.Socket
	// Routes, if set, is Socket, which can then choose how to reach each entry.
	Routes    Routes
	Directory *directory.Tracker
	Logger    *slog.Logger // optional
	// KeepAlive is how long a link with circuits may go unheard before it is pinged. It has a default.
	KeepAlive time.Duration
	// ResetAtDeadExit ends a plain connection whose exit has been shown to be silent for deadExitSilence.
	ResetAtDeadExit bool
	// OnChange, if set, is called under the lock when a User's Problem may have changed.
	OnChange func()
	// Errand, if set, keeps Directory running until done is called, even if the device sleeps.
	Errand func() (done func())
}

// Client serves any number of users from one socket.
type Client struct {
	endpoint  *link.Endpoint
	routes    Routes
	directory *directory.Tracker
	logger    *slog.Logger
	keepAlive time.Duration
	resets    bool // see ResetAtDeadExit
	onChange  func()
	errand    func() (done func())
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	saves     chan struct{} // holds a token for each save in the background
	dialTurn  chan struct{} // see awaitDialTurn
	closing   sync.Once

	random                 *rand.Rand
	memory                 flow.Memory
	turns                  *pipe.Turns
	users                  []*User
	lingering              int // circuits that are closed, with bytes or a reset yet to deliver
	catchingUp, refreshing bool
}

// New starts a Client that owns the socket.
func New(config Config) *Client {
	c := &Client{
		routes: config.Routes, directory: config.Directory, logger: config.Logger,
		saves:     make(chan struct{}, mostSaves),
		dialTurn:  make(chan struct{}, 1),
		random:    rand.New(rand.NewChaCha8(crypt.NewSecret())),
		keepAlive: cmp.Or(config.KeepAlive, DefaultKeepAlive), onChange: config.OnChange, errand: config.Errand, resets: config.ResetAtDeadExit,
	}
	if c.onChange == nil {
		c.onChange = func() {}
	}
	if c.logger == nil {
		c.logger = slog.New(slog.DiscardHandler)
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.endpoint = link.NewEndpoint(link.Config{Socket: config.Socket, Handler: handler{}, Memory: baseMemory, KeepAlive: c.keepAlive})
	c.memory.Cells = &c.endpoint.Cells
	c.turns = pipe.NewTurns(c.endpoint, &c.memory)
	c.workers.Go(func() {
		// A read fails when a phone's network goes or memory is short, and works again later.
		for pause := firstReadPause; ; pause = min(2*pause, longestReadPause) {
			began, err := time.Now(), c.endpoint.Run()
			if err == nil || c.ctx.Err() != nil {
				return
			}
			if time.Since(began) > longestReadPause {
				pause = firstReadPause
			}
			if pause == firstReadPause {
				c.logger.Warn("the socket could not be read, and is tried again", "error", err)
			}
			time.Sleep(pause)
		}
	})
	return c
}

func (c *Client) locked(work func()) {
	c.endpoint.Lock()
	defer c.endpoint.Unlock()
	work()
}

// awaitDialTurn lets only one dial stand in line for the lock, so the connections that have begun go first.
// If a gateway's thousands all began at once, each would outlast its patience in that line, and dial again.
func (c *Client) awaitDialTurn(ctx context.Context) error {
	select {
	case c.dialTurn <- struct{}{}:
		return nil
	default: // a dial that needs no wait must not depend on which case is chosen
	}
	select {
	case c.dialTurn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Client) endDialTurn() { <-c.dialTurn }

// Close gives closed circuits a moment to deliver, ends all others, and closes the socket.
func (c *Client) Close() {
	c.closing.Do(func() {
		c.linger(func() bool { return c.lingering > 0 || slices.ContainsFunc(c.users, (*User).owesReset) })
		c.locked(c.closeUsers)
		_ = c.endpoint.Close() // nothing is left to lose
		c.workers.Wait()
	})
}

// linger waits a moment while something has yet to be delivered.
func (c *Client) linger(undelivered func() bool) {
	for deadline := time.Now().Add(closeLinger); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		done := false
		c.locked(func() { done = !undelivered() })
		if done {
			return
		}
	}
}

func (c *Client) closeUsers() {
	c.cancel()
	for _, u := range slices.Backward(c.users) {
		u.close()
	}
}

// NetworkChanged shows entries the new address at once, and forgives those that
// seemed down from the old one. Each user begins a new visit.
func (c *Client) NetworkChanged() {
	c.locked(func() {
		c.endpoint.Moved()
		if c.routes != nil {
			c.routes.Resume()
		}
		for _, u := range c.users {
			for _, g := range u.guards {
				g.endSilence(c.endpoint.Now())
			}
			u.endVisit()
		}
		c.showAddress(true)
	})
}

// PortChanged shows entries the new port of a client that is still on the same network.
func (c *Client) PortChanged() { c.locked(func() { c.showAddress(false) }) }

func (c *Client) showAddress(inTunnels bool) {
	for _, u := range c.users {
		for _, g := range u.guards {
			if g.link != nil && g.link.Open() && len(g.circuits)+len(g.mirrors) > 0 && (inTunnels || !g.link.Tunnelled()) {
				g.link.PathChanged()
			}
		}
	}
}

// jitter returns a time between d and one and a half d.
func (c *Client) jitter(d time.Duration) time.Duration {
	return d + time.Duration(c.random.Int64N(int64(d/2)+1))
}

// handler passes a link's events to its guard.
type handler struct{}

func (handler) Accept(*link.Link) bool               { return false }
func (handler) Silent(l *link.Link)                  { l.Owner.(*guard).linkSilent() }
func (handler) Sweep(clock.Time)                     {}
func (handler) Receive(l *link.Link, c *cell.Cell)   { l.Owner.(*guard).receive(c) }
func (handler) Closed(l *link.Link, why reason.Code) { l.Owner.(*guard).linkClosed(why) }
