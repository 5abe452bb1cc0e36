// Package node is one process of a testnet: a real authority, relay, inbox or set of
// users, behind an emulated link that its parent controls through a pipe.
package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/authority"
	"lanternpost/internal/base/accept"
	"lanternpost/internal/relay"
	"lanternpost/internal/relay/relayd"
	"lanternpost/lab/netem"
	"lanternpost/lab/procfs"
	"lanternpost/lab/scenario"
	"lanternpost/lab/tally"
	"lanternpost/lab/testnet/layout"
)

type node struct {
	// Fixed at construction.
	Spec
	atlas  *Atlas
	link   *netem.Link
	logger *slog.Logger

	zero     func() time.Time // waits until it is known
	finish   context.Context  // ends at the order to finish
	relay    atomic.Pointer[relay.Relay]
	users    atomic.Pointer[users] // set only if Watched
	commits  tally.Meter
	noticing sync.Mutex
	notices  *json.Encoder
}

// Main runs this process as a node, until its parent goes or ctx ends.
func Main(ctx context.Context) error {
	orders := json.NewDecoder(os.Stdin)
	n := &node{notices: json.NewEncoder(os.NewFile(NoticeFD, "notices"))}
	err := orders.Decode(&n.Spec)
	if err != nil {
		return fmt.Errorf("a node is started by `lanternpost testnet`: %w", err)
	}
	if n.Switch != nil {
		return n.runSwitch(ctx, orders)
	}
	n.logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: n.LogLevel}))
	if n.atlas, err = readAtlas(n.Atlas); err != nil {
		return err
	}
	geography := n.atlas.Geography(n.Index, n.Host.Kind)
	if geography.Trunk, err = n.joinTrunk(); err != nil {
		return err
	}
	n.link = netem.NewLink(n.Link, geography)
	zero := make(chan time.Time, 2)
	n.zero = sync.OnceValue(func() time.Time { return <-zero })
	if !n.Zero.IsZero() {
		zero <- n.Zero
	}
	var finish context.CancelFunc
	n.finish, finish = context.WithCancel(context.Background())
	defer finish()

	run := map[scenario.Kind]func(context.Context) error{
		scenario.Authority: n.runAuthority, scenario.Relay: n.runRelay, scenario.Destination: n.runInbox, scenario.Client: n.runUsers,
		scenario.Service: n.runService,
	}[n.Host.Kind]
	ended := make(chan error, 2)
	go func() { ended <- run(ctx) }()
	go func() { ended <- n.obey(orders, zero, finish) }()
	return <-ended
}

func (n *node) obey(orders *json.Decoder, zero chan<- time.Time, finish func()) error {
	var resent uint64
	for cpu, sampled := time.Duration(0), time.Now(); orders.More(); {
		var order Order
		if err := orders.Decode(&order); err != nil {
			return err
		}
		switch {
		case order.Link != nil:
			n.link.Set(*order.Link)
		case !order.Zero.IsZero():
			zero <- order.Zero
		case order.Finish:
			finish()
		case order.Sample != nil:
			total := CPUTime()
			sample := &Sample{Period: *order.Sample, Usage: n.link.TakeUsage(), Datagrams: n.link.TakeDatagrams(), CPU: total - cpu, PeakRSS: procfs.PeakRSS("/proc/self")}
			sample.Dwells, sample.Commits = n.link.TakeDwells(), n.commits.Take()
			now := time.Now()
			if u := n.users.Load(); u != nil && sample.Period >= 0 {
				sample.Waits = u.waits(sampled, now)
			}
			sample.Length, sampled = now.Sub(sampled), now
			if r := n.relay.Load(); r != nil {
				sample.Relay = new(r.Stats())
				sample.Resent, resent = int64(sample.Relay.PacketsResent-resent), sample.Relay.PacketsResent
			}
			if err := n.profile(sample.Period); err != nil {
				return err
			}
			n.notify(Notice{Sample: sample})
			cpu = total
		}
	}
	return nil
}

// CPUTime is what this process has used.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// profile takes a CPU profile from time zero to the end, and then a heap profile.
func (n *node) profile(ended Period) error {
	name := map[Period]string{WarmingUp: "cpu.prof", Draining: "heap.prof"}[ended]
	if n.Profiles == "" || name == "" {
		return nil
	}
	pprof.StopCPUProfile()
	file, err := os.Create(filepath.Join(n.Profiles, name))
	if err != nil {
		return err
	}
	if ended == WarmingUp {
		return pprof.StartCPUProfile(file)
	}
	return errors.Join(pprof.WriteHeapProfile(file), file.Close())
}

func (n *node) notify(notice Notice) {
	n.noticing.Lock()
	defer n.noticing.Unlock()
	_ = n.notices.Encode(notice) // without a parent, the input ends too
}

func (n *node) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return n.link.WrapConn(conn), nil
}

func (n *node) runRelay(ctx context.Context) error {
	cfg, err := relayd.Load(filepath.Join(n.Disk, layout.RelayFile))
	if err != nil {
		return err
	}
	if err := relayd.TuneRuntime(cfg); err != nil {
		return err
	}
	if n.SparePeriod > 0 {
		go func() {
			if err := n.reportUse(ctx, cfg); err != nil {
				n.logger.Error("cannot report the relay's use", "error", err)
			}
		}()
	}
	return relayd.Run(ctx, cfg, relayd.Hooks{
		Logger: n.logger, WrapSocket: n.link.WrapSocket, WrapDestination: n.link.WrapConn, Dial: n.dial, Started: n.relay.Store,
		Lanes: n.Lanes, LargeSegments: n.LargeSegments,
	})
}

func (n *node) runAuthority(ctx context.Context) error {
	cfg, err := authority.Load(filepath.Join(n.Disk, authority.ConfigFile))
	if err != nil {
		return err
	}
	// The engine opens its own listener, so its peers come through one on the link.
	front, err := net.Listen("tcp", layout.Listen(layout.Node{Addr: n.Addr}.Port(1)).String())
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return accept.Serve(ctx, n.link.WrapListener(front), func(peer net.Conn) { forward(peer, cfg.PeerListen) })
	})
	hooks := authority.Hooks{
		Logger: slog.New(drillWatch{n.logger.Handler(), n}), WrapSocket: n.link.WrapSocket, WrapListener: n.link.WrapListener, Dial: n.dial,
		BelieveFounders: n.BelieveFounders,
	}
	if n.SparePeriod > 0 {
		use := &reportedUse{kbit: map[string]uint32{}}
		hooks.Routes, hooks.AmendReports = use.routes, use.voteSpareCapacity
	}
	group.Go(func() error { return authority.Run(ctx, cfg, hooks) })
	return group.Wait()
}

func forward(peer net.Conn, address string) {
	engine, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer engine.Close()
	go func() {
		_, _ = io.Copy(peer, engine)
		_ = peer.Close()
	}()
	_, _ = io.Copy(engine, peer)
}
