package replay

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
	"lanternpost/lab/scenario"
	"lanternpost/lab/traffic"
)

const (
	// tick is how finely the network tells time. The referee's is a little coarser.
	tick = 100 * time.Microsecond
	port = 9030
	// bootTime is how long relays get to fetch the consensus.
	bootTime = 2 * time.Second
)

// world is a scenario's hosts and lines.
type world struct {
	t        testing.TB
	config   Config
	scenario *scenario.Scenario // with the hosts and trunks that the changes add
	changes  []change
	topology *netem.Topology
	network  *memnet.Network
	hosts    []*host
	council  *council
	witness  *witness // or nil
	meter    meter
	flows    atomic.Int64 // of TCP, so far
	// destination is the program of the destination hosts.
	destination program

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// address gives each host a /16 of its own, while they last.
func address(host int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(host), byte(host >> 8), 1})
}

// newWorld returns a world that ends with the test.
func newWorld(t testing.TB, config Config) *world {
	s := *config.Scenario
	s.Hosts, s.Trunks = slices.Clone(s.Hosts), slices.Clone(s.Trunks)
	w := &world{t: t, config: config, scenario: &s}
	for _, text := range config.Changes {
		c, err := parseChange(text, &s)
		if err != nil {
			t.Fatal(err)
		}
		w.changes = append(w.changes, c)
	}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	w.topology = netem.NewTopology(&s, config.Seed)
	w.network = memnet.New(w.topology, tick)
	logger := slog.New(cmp.Or(config.Log, slog.DiscardHandler))
	for i, spec := range s.Hosts {
		w.hosts = append(w.hosts, newHost(w, i, spec, logger.With("host", spec.Name)))
	}
	t.Cleanup(w.close)
	return w
}

// boot applies the changes that have no time, and starts every host.
func (w *world) boot(destination program) {
	w.destination = destination
	w.council = newCouncil(w)
	booted := time.Now().Add(bootTime)
	if w.config.Prekeys {
		w.council.collectPrekeys(0)
	}
	w.council.found()
	for _, c := range w.changes {
		if !c.timed {
			c.apply(w)
		}
	}
	for _, h := range w.hosts {
		h.start()
	}
	w.running.Go(w.council.run)
	time.Sleep(time.Until(booted))
}

// startChanges plays the faults and the timed changes from now on.
func (w *world) startChanges() {
	faults := slices.SortedStableFunc(slices.Values(w.scenario.Faults), func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	w.running.Go(func() {
		for _, f := range faults {
			if w.sleepUntil(f.At) {
				w.hosts[f.Host].suffer(f)
			}
		}
	})
	for _, c := range w.changes {
		if c.timed {
			w.running.Go(func() { c.play(w) })
		}
	}
}

// sleepUntil waits for a time in the scenario, and reports whether the run is still on.
func (w *world) sleepUntil(at time.Duration) bool {
	return traffic.Sleep(w.ctx, at-w.meter.elapsed())
}

// close ends every program.
func (w *world) close() {
	w.cancel()
	for _, h := range w.hosts {
		h.kill()
	}
	w.running.Wait()
}
