package sourcecmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"time"

	"lanternpost"
	"lanternpost/internal/base/hugepages"
	"lanternpost/internal/cli"
	"lanternpost/internal/socks"
)

type proxyCommand struct {
	cli.Daemon
	clientFlags
	Listen          netip.AddrPort `default:"127.0.0.1:9050" help:"The loopback address to serve SOCKS5 on."`
	Gateway         bool           `help:"Treat each SOCKS username as another person, with an entry of its own."`
	MaxConnections  uint16         `default:"16384" help:"The most connections open at once."`
	ResetAtDeadExit bool           `help:"Reset a connection whose exit has been silent for 20 s, though it may only be paused."`
}

func (c *proxyCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if !c.Listen.Addr().IsLoopback() {
		return fmt.Errorf("--listen %v is not a loopback address, and SOCKS shows destinations to anyone on the way", c.Listen)
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(c.Listen))
	if err != nil {
		return err
	}
	defer listener.Close()
	runtime.GOMAXPROCS(1) // all circuits share one loop, so more threads only spin
	if c.crowded = c.Gateway; c.crowded {
		hugepages.Use(hugepages.NoLimit)
	}
	c.resets = c.ResetAtDeadExit
	client, stop, err := c.open(logger)
	if err != nil {
		return err
	}
	logger.Info("serving SOCKS5", "listen", listener.Addr().String())
	go func() {
		var last []any
		for status := range client.Watch(ctx) {
			line := []any{"state", status.State, "stale", status.Stale, "tunnelled", status.Tunnelled}
			if status.Problem != nil && (status.Epoch == 0 || needsUser(status.Problem)) {
				line = append(line, "problem", status.Problem)
			}
			if fmt.Sprint(line) != fmt.Sprint(last) {
				logger.Info("client", line...)
			}
			last = line
			time.Sleep(time.Second) // under load, the state can change with every circuit
		}
	}()
	server := &socks.Server{Client: client, Gateway: c.Gateway, MaxConnections: int(c.MaxConnections), Logger: logger}
	return errors.Join(server.Serve(ctx, listener), stop())
}

// needsUser reports whether a problem is one that the proxy's user can do something about.
func needsUser(problem error) bool {
	return errors.Is(problem, lanternpost.ErrProxy) || errors.Is(problem, lanternpost.ErrBridge) ||
		errors.Is(problem, lanternpost.ErrVersion) || errors.Is(problem, lanternpost.ErrCrowdedAddress)
}
