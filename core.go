package lanternpost

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/transport/tunnel"
	"lanternpost/internal/transport/udp"
)

// What a client keeps in its StateDir, beside the tracker's consensus.
const (
	entryFile   = "entry"
	usersFolder = "users"
)

// core is what a Client shares with those made from it.
type core struct {
	cfg       Config
	tracker   *directory.Tracker
	tunnel    *tunnel.Socket // nil under Hooks.NoTunnel
	circuits  *client.Client
	user      *client.User // the first Client's, whose entry also serves the consensus
	health    health
	userFiles userFiles

	cancel  context.CancelFunc
	workers sync.WaitGroup
}

func startCore(cfg Config) (*core, error) {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.Dial == nil {
		cfg.Dial = new(net.Dialer).DialContext
	}
	if cfg.Hooks.Clock == nil {
		cfg.Hooks.Clock = time.Now
	}
	c := &core{cfg: cfg}
	c.userFiles.dir = c.statePath(usersFolder)
	if err := c.openTracker(); err != nil {
		return nil, err
	}
	socket, err := c.openSocket()
	if err != nil {
		return nil, err
	}
	c.circuits = client.New(client.Config{Socket: socket, Directory: c.tracker, Logger: cfg.Logger})
	if c.user, err = c.circuits.NewUser(c.statePath(entryFile)); err != nil {
		c.circuits.Close()
		return nil, err
	}
	if cfg.Hooks.OnTracker != nil {
		cfg.Hooks.OnTracker(c.tracker)
	}
	var ctx context.Context
	ctx, c.cancel = context.WithCancel(context.Background())
	c.workers.Go(func() { c.follow(ctx) })
	return c, nil
}

// follow runs the tracker whenever the client is awake.
func (c *core) follow(ctx context.Context) {
	for c.health.waitAsleep(ctx, false) {
		awake, fallAsleep := context.WithCancel(ctx)
		c.workers.Go(func() {
			c.health.waitAsleep(ctx, true)
			fallAsleep()
		})
		_ = c.tracker.Run(awake) // it returns nil
	}
}

func (c *core) openTracker() error {
	listed := make([]network.Authority, len(c.cfg.Authorities))
	for i, a := range c.cfg.Authorities {
		listed[i] = network.Authority(a)
	}
	authorities, err := network.Parse(listed)
	if err != nil {
		return err
	}
	c.tracker, err = directory.NewTracker(directory.TrackerConfig{
		Authorities: authorities, StateDir: c.cfg.StateDir, Logger: c.cfg.Logger,
		Dial:   c.cfg.Dial,
		Mirror: func(ctx context.Context) (net.Conn, error) { return c.user.DialMirror(ctx) },
		Clock:  c.cfg.Hooks.Clock,
	})
	return err
}

func (c *core) openSocket() (udp.Socket, error) {
	hooks := c.cfg.Hooks
	socket, err := udp.Listen(hooks.Listen)
	if err != nil {
		return nil, err
	}
	if hooks.WrapSocket != nil {
		socket = hooks.WrapSocket(socket)
	}
	if hooks.NoTunnel {
		return socket, nil
	}
	c.tunnel = tunnel.Wrap(socket, c.cfg.Dial, func() { c.health.update(func() {}) })
	return c.tunnel, nil
}

// statePath is empty when the client keeps its state in memory.
func (c *core) statePath(name string) string {
	if c.cfg.StateDir == "" {
		return ""
	}
	return filepath.Join(c.cfg.StateDir, name)
}

func (c *core) stop() {
	c.cancel()
	c.circuits.Close()
	c.workers.Wait()
}
