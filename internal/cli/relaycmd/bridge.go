package relaycmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lanternpost/internal/cli"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/transport/bridge/forwarder"
)

type bridgeCommand struct {
	cli.Daemon
	Network        string         `default:"network.toml" env:"LANTERNPOST_NETWORK" type:"path" placeholder:"FILE" help:"The network file."`
	StateDir       string         `type:"path" placeholder:"DIR" help:"Where to keep the consensus, so that a restart needs no authority. Default: in memory."`
	Websocket      netip.AddrPort `default:"127.0.0.1:9060" help:"The loopback address to which a web server passes the secret path."`
	Plain          netip.AddrPort `default:"127.0.0.1:9061" help:"The loopback address to which a pluggable transport's server connects: its TOR_PT_ORPORT."`
	SendFrom       netip.Addr     `env:"LANTERNPOST_SEND_FROM" placeholder:"IP" help:"The address that entries and authorities see. It is required, and should not be the one that users connect to. 0.0.0.0 lets the system choose."`
	MaxConnections uint16         `default:"1000" env:"LANTERNPOST_MAX_CONNECTIONS" help:"The most users at once."`
}

func (c *bridgeCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if err := c.check(); err != nil {
		return err
	}
	file, err := network.Read(c.Network)
	if err != nil {
		return fmt.Errorf("network file: %w", err)
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: c.SendFrom.AsSlice()}}
	tracker, err := directory.NewTracker(directory.TrackerConfig{
		Authorities: file.Authorities, Epoch: file.Epoch, StateDir: c.StateDir, Logger: logger, Dial: dialer.DialContext, Entries: file.Entries,
		LastResort: func(ctx context.Context, t *directory.Tracker, entry *consensus.Relay) (net.Conn, error) {
			return relayd.DialEntryFrom(ctx, c.SendFrom, t, entry)
		},
	})
	if err != nil {
		return err
	}
	web, err := net.Listen("tcp", c.Websocket.String())
	if err != nil {
		return err
	}
	defer web.Close()
	plain, err := net.Listen("tcp", c.Plain.String())
	if err != nil {
		return err
	}
	defer plain.Close()

	manager := cli.ServiceManager{Logger: logger}
	manager.Ready()
	manager.Show("waiting for the consensus")
	logger.Info("waiting for the consensus")
	entries, seldom := new(listedEntries), rate.Sometimes{Interval: time.Minute}
	server := &forwarder.Forwarder{IsEntry: entries.has, SendFrom: c.SendFrom, Max: int(c.MaxConnections), OnFull: func() {
		seldom.Do(func() {
			logger.Warn("refusing users for want of room; raise --max-connections, or the limit on open files")
		})
	}}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return tracker.Run(ctx) })
	if doc, err := tracker.Wait(ctx); err == nil { // or else it is stopping
		entries.add(doc)
		manager.Show("forwarding")
		logger.Info("forwarding", "websocket", web.Addr().String(), "plain", plain.Addr().String())
		group.Go(func() error { return server.ServeWebSockets(ctx, web) })
		group.Go(func() error { return server.ServePlain(ctx, plain) })
		entries.follow(ctx, tracker)
	}
	return group.Wait()
}

func (c *bridgeCommand) check() error {
	for _, listen := range []netip.AddrPort{c.Websocket, c.Plain} {
		if !listen.Addr().IsLoopback() {
			return fmt.Errorf("%v is not a loopback address, and only the server in front of a bridge checks its secret", listen)
		}
	}
	if c.MaxConnections == 0 {
		return fmt.Errorf("--max-connections is %d, so nobody could connect", c.MaxConnections)
	}
	if !c.SendFrom.IsValid() {
		return errors.New("a bridge needs --send-from or LANTERNPOST_SEND_FROM: every entry sees that address, and could have it blocked, so give one that users do not connect to. " +
			"If the machine has no second address, give 0.0.0.0")
	} else if c.SendFrom.IsUnspecified() {
		c.SendFrom = netip.Addr{}
	}
	port, err := net.ListenUDP("udp", &net.UDPAddr{IP: c.SendFrom.AsSlice()})
	if err != nil {
		return fmt.Errorf("--send-from: %w", err)
	}
	return port.Close()
}

// listedEntries has the addresses of the entries in the last two consensuses, since circuits outlast an epoch.
type listedEntries struct {
	newest, former []consensus.Relay
	epoch          uint64
	addresses      atomic.Pointer[map[netip.AddrPort]bool]
}

// has may be called by any goroutine, once add has been.
func (l *listedEntries) has(addr netip.AddrPort) bool { return (*l.addresses.Load())[addr] }

func (l *listedEntries) add(doc *consensus.Document) {
	if doc.Epoch != l.epoch {
		l.epoch, l.former = doc.Epoch, l.newest
	}
	l.newest = doc.Relays
	addresses := map[netip.AddrPort]bool{}
	for _, relay := range slices.Concat(l.newest, l.former) {
		if relay.Side == consensus.Entry {
			addresses[relay.Addr] = true
		}
	}
	l.addresses.Store(&addresses)
}

func (l *listedEntries) follow(ctx context.Context, tracker *directory.Tracker) {
	for ctx.Err() == nil {
		changed := tracker.Changed()
		l.add(tracker.Current())
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
