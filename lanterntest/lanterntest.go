// Package lanterntest runs a whole Lanternpost network inside a test.
//
// The authority, the relays and the inbox are the real ones, on loopback sockets,
// but relays are not measured: each has the capacity of its bandwidth setting.
// Exits may reach any port of 127.0.0.1, ::1 and localhost, and nothing else.
// A network takes a second or two to start, and tests can share one.
package lanterntest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/authority"
	"lanternpost/internal/authority/probe"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/transport/udp"
)

const anyPort = "127.0.0.1:0"

// Options are all optional.
type Options struct {
	// Middles is the number of middle-only relays, beside two entries and two exits.
	// The default is 6.
	Middles int
	// Mbit is the bandwidth of each entry and exit, and twice that of a middle. The default is 60.
	Mbit int
	// Epoch is the life of a consensus. The default is an hour, as on a real network.
	// With a few seconds, a short pause of the machine can make relays refuse a circuit.
	Epoch time.Duration
	// Logger gets every daemon's log. The default is silent.
	Logger *slog.Logger
}

// Network is a running network.
type Network struct {
	// Config makes clients of this network. They keep nothing on disk, unless StateDir is set.
	Config lanternpost.Config
	// NetworkFile holds the same, for the lanternpost command.
	NetworkFile string
	// Inbox is a destination for streams, and InboxAddress is its KEY@HOST:PORT.
	Inbox        *inbox.Inbox
	InboxAddress string

	dir     string
	middles []*middle
	ctx     context.Context
	cancel  context.CancelCauseFunc
	daemons sync.WaitGroup
	close   func() error
}

// New starts a network with the default options, and closes it when the test ends.
func New(t testing.TB) *Network {
	t.Helper()
	return NewWith(t, Options{})
}

// NewWith is New with options.
func NewWith(t testing.TB, options Options) *Network {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	n, err := Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := n.Close(); err != nil {
			t.Error(err)
		}
	})
	return n
}

// NewClient returns a client that keeps its state in memory, and closes when the test ends.
func (n *Network) NewClient(t testing.TB) *lanternpost.Client {
	t.Helper()
	client, err := lanternpost.New(n.Config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() }) // a test may leave messages unacknowledged
	return client
}

// Start returns once a consensus lists every relay. After that, ctx has no effect.
func Start(ctx context.Context, options Options) (*Network, error) {
	dir, err := os.MkdirTemp("", "lanterntest")
	if err != nil {
		return nil, err
	}
	n := &Network{dir: dir}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	n.close = sync.OnceValue(n.shutDown)
	options.Middles, options.Epoch = cmp.Or(options.Middles, 6), cmp.Or(options.Epoch, time.Hour)
	options.Mbit, options.Logger = cmp.Or(options.Mbit, 60), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if err := n.start(ctx, options); err != nil {
		return nil, fmt.Errorf("lanterntest: %w", errors.Join(err, n.Close()))
	}
	return n, nil
}

func (n *Network) start(ctx context.Context, options Options) error {
	relays := entries + exits + options.Middles
	if err := n.startInbox(ctx, options.Logger); err != nil {
		return err
	}
	if err := n.startAuthority(options, relays); err != nil {
		return err
	}
	for i := range relays {
		n.startRelay(i, options)
	}
	watcher, err := lanternpost.New(n.Config)
	if err != nil {
		return err
	}
	defer watcher.Close()
	defer context.AfterFunc(n.ctx, func() { _ = watcher.Close() })()
	for status := range watcher.Watch(ctx) {
		if status.Relays >= relays {
			return n.nameEntries(ctx)
		}
	}
	return errors.Join(errors.New("no consensus listed every relay"), ctx.Err())
}

// nameEntries makes the network file one that is fit for sources.
func (n *Network) nameEntries(ctx context.Context) error {
	file, err := network.Read(n.NetworkFile)
	if err == nil {
		file, err = directory.Renew(ctx, network.File{Authorities: file.Authorities}, nil)
	}
	if err == nil {
		err = file.Save(n.NetworkFile)
	}
	if err == nil {
		err = n.loadConfig()
	}
	return err
}

func (n *Network) loadConfig() (err error) {
	n.Config, err = lanternpost.LoadConfig(n.NetworkFile)
	n.Config.MemoryOnly = true
	return err
}

func (n *Network) startAuthority(options Options, relays int) error {
	listener, err := net.Listen("tcp", anyPort)
	if err != nil {
		return err
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	address := listener.Addr().String()
	seat := authority.Seat{
		Dir: filepath.Join(n.dir, "authority"), Identity: keys.Generate(),
		// It serves on the listener above, so no other test can take its port, and it has no peers.
		Address: address, PeerAddress: address, Listen: anyPort, PeerListen: "127.0.0.1:00", // the two must differ as text
	}
	inboxPort := n.InboxAddress[strings.LastIndex(n.InboxAddress, ":"):] // named, so that its prekey is listed
	rules := authority.Rules{
		Epoch: config.Duration(options.Epoch), Destinations: []string{"127.0.0.1:*", "[::1]:*", "localhost:*", "localhost" + inboxPort},
		PrivateNetwork: true, TestNetwork: true, SharedSubnets: true,
	}
	probing := authority.Probing{FoundingRelays: relays, ProbeLength: config.Duration(200 * time.Millisecond)}
	if _, err := authority.Found([]authority.Seat{seat}, rules, probing); err != nil {
		return err
	}
	cfg, err := authority.Load(filepath.Join(seat.Dir, authority.ConfigFile))
	if err != nil {
		return err
	}
	socket, err := udp.Listen(netip.MustParseAddrPort(anyPort))
	if err != nil {
		return err
	}
	n.run(func() error {
		prober := trustingProber{probe.New(seat.Identity, socket, int64(cfg.Bandwidth))}
		defer prober.Close()
		return authority.Run(n.ctx, cfg, authority.Hooks{
			Logger: options.Logger, Prober: prober,
			WrapListener: func(net.Listener) net.Listener { return listener },
		})
	})
	n.NetworkFile = filepath.Join(seat.Dir, authority.NetworkFile)
	return n.loadConfig()
}

func (n *Network) startInbox(ctx context.Context, logger *slog.Logger) (err error) {
	if n.Inbox, err = inbox.Open(ctx, inbox.Config{Dir: filepath.Join(n.dir, "inbox"), Logger: logger}); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", anyPort)
	if err != nil {
		return err
	}
	n.InboxAddress = n.Inbox.Key() + "@" + listener.Addr().String()
	n.run(func() error { return n.Inbox.Serve(listener) })
	return nil
}

// run starts a daemon, whose failure ends the network and is Close's error.
func (n *Network) run(daemon func() error) {
	n.daemons.Go(func() {
		if err := daemon(); err != nil {
			slog.Error("lanterntest: a daemon failed, so the network stops", "error", err)
			n.cancel(err)
		}
	})
}

// Close stops everything and removes its files. It may be called again.
func (n *Network) Close() error { return n.close() }

func (n *Network) shutDown() error {
	errs := []error{context.Cause(n.ctx)}
	n.cancel(nil)
	if n.Inbox != nil {
		errs = append(errs, n.Inbox.Close())
	}
	n.daemons.Wait()
	return errors.Join(append(errs, os.RemoveAll(n.dir))...)
}
