package lanternpost

import (
	"context"
	"net"

	"lanternpost/internal/directory"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/transport/tunnel"
	"lanternpost/internal/transport/udp"
)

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
		Clock:  c.cfg.hooks.Clock,
	})
	return err
}

func (c *core) openSocket() (udp.Socket, error) {
	hooks := c.cfg.hooks
	socket := hooks.Socket
	if socket == nil {
		var err error
		if socket, err = udp.Listen(hooks.Listen); err != nil {
			return nil, err
		}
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
