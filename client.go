package lanternpost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/circuit/client"
)

// Client opens connections and message streams. Each stream draws its own middles
// and exit. A Client's connections share a path for about ten minutes at a time,
// so its exit can tell that they belong together.
type Client struct {
	core     *core
	user     *client.User
	userName string
	session  *client.Session // for connections
	streams  streamSessions

	// ctx ends when Close begins.
	ctx    context.Context
	cancel context.CancelFunc
	// endCircuits gives closed connections a moment to deliver. finish then frees the rest of what the Client owns.
	endCircuits, finish func()
	closeConns, close   func() error

	mu      sync.Mutex
	adopted map[uint64]io.Closer
	serial  uint64
}

// New starts a Client. It returns at once, and gets the consensus in the background.
func New(cfg Config) (*Client, error) {
	core, err := startCore(cfg)
	if err != nil {
		return nil, fmt.Errorf("lanternpost: %w", err)
	}
	return newClient(core, core.user, "", core.endCircuits, core.stop), nil
}

func newClient(core *core, user *client.User, userName string, endCircuits, finish func()) *Client {
	c := &Client{
		core: core, user: user, userName: userName, session: user.NewSession(),
		endCircuits: endCircuits, finish: finish, adopted: map[uint64]io.Closer{},
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.closeConns, c.close = sync.OnceValue(c.closeAdopted), sync.OnceValue(c.shutDown)
	return c
}

// Isolate returns a Client for another identity of the same person. It has the
// same entry, and draws its own middles and exit. Close it when done; closing c
// closes it too.
func (c *Client) Isolate() *Client {
	return c.child(c.user, c.userName, func() {})
}

// NewUser returns a Client for another person, as a gateway that serves many
// needs. It has its own entry and link, and shares only the socket and the
// consensus. With a StateDir, a name keeps its entry across restarts. Close it
// when done; closing c closes it too.
func (c *Client) NewUser(name string) (*Client, error) {
	if c.ctx.Err() != nil {
		return nil, errClientClosed
	}
	file, err := c.core.userFiles.path(name)
	if err != nil {
		return nil, fmt.Errorf("lanternpost: %w", err)
	}
	user, err := c.core.circuits.NewUser(file)
	if err != nil {
		return nil, fmt.Errorf("lanternpost: %w", err)
	}
	user.BeforeDraws = func() { c.core.inherit(func(former string) error { return c.core.inheritUser(former, name, file) }) }
	return c.child(user, name, func() { user.Close() }), nil
}

func (c *Client) child(user *client.User, userName string, endCircuits func()) *Client {
	released := make(chan func(), 1)
	child := newClient(c.core, user, userName, endCircuits, func() { (<-released)() })
	release, err := c.adopt(child)
	released <- release
	if err != nil {
		_ = child.Close() // it has nothing open
	}
	return child
}

// adopt makes Close close closer, unless release is called first.
func (c *Client) adopt(closer io.Closer) (release func(), err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return func() {}, errClientClosed
	}
	c.serial++
	serial := c.serial
	c.adopted[serial] = closer
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.adopted, serial)
	}, nil
}

// Close closes the Client's connections and the Clients made from it, and waits
// for its goroutines. That takes at most about two seconds, however many there are.
// A [Conn] that has had neither Close nor CloseWrite may be unfinished, so its destination sees a reset.
// That follows what was written, unless a dial or a Write is cut short, but any reset can destroy unread bytes.
// It closes conversations and streams too, and may be called again.
func (c *Client) Close() error { return c.close() }

// shutDown closes every connection first, so that the Clients made from c then wait for their last bytes at the same time.
func (c *Client) shutDown() error {
	err := c.closeConns()
	var ending sync.WaitGroup
	ending.Go(c.endCircuits)
	_ = c.eachAdopted(func(closer io.Closer) error { // closeConns has the errors
		if child, ok := closer.(*Client); ok {
			return child.Close()
		}
		return nil
	})
	ending.Wait()
	c.finish()
	return err
}

// closeAdopted closes the connections and streams of c and of the Clients made from it.
func (c *Client) closeAdopted() error {
	c.cancel()
	return c.eachAdopted(func(closer io.Closer) error {
		if child, ok := closer.(*Client); ok {
			return child.closeConns()
		}
		return closer.Close()
	})
}

// eachAdopted does all at once, since each may wait for its last bytes while the others would go on sending.
func (c *Client) eachAdopted(do func(io.Closer) error) error {
	c.mu.Lock()
	adopted := maps.Clone(c.adopted)
	c.mu.Unlock()
	errs := make([]error, len(adopted))
	var doing sync.WaitGroup
	for i, serial := range slices.Sorted(maps.Keys(adopted)) {
		doing.Go(func() { errs[i] = do(adopted[serial]) })
	}
	doing.Wait()
	return errors.Join(errs...)
}

// NetworkChanged tells the client that the device has a new address or network.
// It recovers without being told, only more slowly.
func (c *Client) NetworkChanged() {
	if c.core.routes != nil {
		c.core.routes.Reset()
	}
	c.core.moved(true)
}

// Sleep lets the device's radio rest. The client stops fetching the consensus, and each stream
// gives up its connection once its messages are saved and the inbox knows what Keep was told. Replies wait
// at the inbox. Wake ends it, and so does a later dial, new stream, Send or transfer. A [Conn] stays open, and is still tested at each KeepAlive.
func (c *Client) Sleep() { c.core.health.setAsleep(true) }

// Wake undoes Sleep, assumes that the network may have changed meanwhile, and tests every open stream.
func (c *Client) Wake() {
	c.core.health.setAsleep(false)
	c.NetworkChanged()
	c.core.health.streams.Test()
}

// Format implements fmt.Formatter, and hides all that the Client holds.
func (c *Client) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[client]") }

// now is the network's time, which holds even if the device's clock is wrong.
func (c *Client) now() time.Time { return c.core.tracker.Now() }
