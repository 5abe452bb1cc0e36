//go:build trial

package authority

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/authority/probe"
	"lanternpost/internal/authority/survey"
	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay/drill"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/udp"
)

var probeMbit = flag.Int64("probe-mbit", 400, "each authority's bandwidth")

// standIn is a relay that takes calls on a real socket, but dials no peer.
type standIn struct {
	endpoint *link.Endpoint
	*drill.Participant
}

func (s *standIn) Accept(l *link.Link) bool {
	l.Policy = drill.AcceptedPolicy
	return true
}

func (s *standIn) Receive(l *link.Link, c *cell.Cell) {
	s.Participant.Receive(l, c)
	s.endpoint.Cells.Free(c)
}

func (*standIn) Silent(*link.Link)              {}
func (*standIn) Closed(*link.Link, reason.Code) {}
func (*standIn) Sweep(clock.Time)               {}

func (n *testNetwork) listenAs(r *testRelay, tracker *directory.Tracker) netip.AddrPort {
	socket, s := testkit.Must(udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))), new(standIn)
	s.endpoint = link.NewEndpoint(link.Config{Socket: socket, Handler: s, Key: new(crypt.NewPair(r.identity.LinkSecret())), Memory: 1 << 20})
	noDial := func(netip.AddrPort, [32]byte) *link.Link { return nil }
	s.Participant = drill.New(s.endpoint, tracker, r.identity.ID(), noDial)
	go func() { _ = s.endpoint.Run() }()
	n.t.Cleanup(func() { s.endpoint.Close() })
	return socket.LocalAddr()
}

// caller greets and calls stand-ins for real, and makes up the counts of those that answer.
type caller struct {
	*testNetwork
	real *probe.Prober
}

func (c caller) Reach(ctx context.Context, id keys.ID, addr netip.AddrPort) ([]byte, error) {
	return c.real.Reach(ctx, id, addr)
}

func (c caller) Drill(ctx context.Context, d *survey.Drill, start time.Time, length time.Duration, doc *consensus.Document) []survey.Count {
	notice, answers, silent := time.Until(start), c.real.Drill(ctx, d, start, length, doc), 0
	late := time.Since(start) - length
	counts := c.play(d)
	for i, answer := range answers {
		if answer.Kbit == nil {
			counts[i], silent = answer, silent+1
		}
	}
	c.t.Logf("called %d relays %.1f s ahead; %d were silent; over %.1f s after the end", len(counts), notice.Seconds(), silent, late.Seconds())
	return counts
}

// TestSixThousandRelays runs seven real authorities in one process, which needs 19,000 open files.
// Each relay is a stand-in, and follows the consensus. Only one authority calls them, since each drill costs them 15 s of CPU.
func TestSixThousandRelays(t *testing.T) {
	const relays, epoch = 6000, time.Minute
	n := newNetwork(t, 7)
	n.charter.Epoch = config.Duration(epoch)
	n.charter.Probing = Probing{FoundingRelays: relays, ProbeInterval: config.Duration(time.Hour), ProbeLength: config.Duration(500 * time.Millisecond)}
	for _, m := range n.members {
		path := m.seat.Dir + "/" + ConfigFile
		cfg := testkit.Must(Load(path))
		cfg.Bandwidth = config.Rate(*probeMbit * 1e6)
		check(t, config.Write(path, cfg))
		check(t, n.charter.Save(m.seat.Dir))
	}
	last := n.members[len(n.members)-1]
	prober := probe.New(last.seat.Identity, testkit.Must(udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))), *probeMbit*1e6)
	t.Cleanup(prober.Close)
	last.prober = caller{n, prober}
	var total int64
	rng := rand.New(rand.NewPCG(1, 1))
	trackers := make([]*directory.Tracker, relays)
	for n.relays = nil; len(n.relays) < relays; {
		r, i := &testRelay{identity: keys.Generate()}, len(n.relays)
		r.capacity.Store(min(int64(1e6*(1+8*math.Exp(1.4*rng.NormFloat64()))), 1e9))
		trackers[i] = testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: n.charter.Authorities()}))
		r.descriptor = directory.Descriptor{
			Addr:      n.listenAs(r, trackers[i]),
			Bandwidth: r.capacity.Load(), WillEnter: i%2 == 0, WillExit: i%4 == 1,
		}
		n.add(r)
		total += r.capacity.Load()
	}
	began := time.Now()
	n.start(n.members...)
	var publishing sync.WaitGroup
	for worker := range 32 {
		publishing.Go(func() {
			for i := worker; i < relays; i += 32 {
				n.publish(n.relays[i])
			}
		})
	}
	publishing.Wait()
	t.Logf("%v of capacity published after %v", config.Rate(total), time.Since(began))
	var stops []func()
	for _, tracker := range trackers {
		stops = append(stops, n.background(tracker.Run))
	}
	n.tracker = n.follow()
	doc := testkit.Must(n.tracker.Wait(t.Context()))
	t.Logf("founded after %v with %d relays; %d bytes", time.Since(began), len(doc.Relays), len(doc.Encode()))
	for lacking := trackers; len(lacking) > 0; time.Sleep(3 * time.Second) {
		lacking = slices.DeleteFunc(lacking, func(tracker *directory.Tracker) bool { return tracker.Current() != nil })
		t.Logf("%d relays lack it after %v", len(lacking), time.Since(began))
	}
	for _, stop := range stops {
		stop()
	}

	for range 4 {
		if doc.Epoch == 3 {
			n.members[0].stop()
			check(t, os.RemoveAll(n.members[0].stateDir()))
			n.start(n.members[0])
			n.members[1].frozen.set(true)
		}
		parent := doc
		doc = n.advance(1)
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		t.Logf("epoch %d: %d relays, starts %v after its parent, signed %v ahead; difference %d bytes; heap %d MB an authority", doc.Epoch, len(doc.Relays),
			doc.Start.Sub(parent.Start), doc.Start.Sub(n.members[2].running.Load().agreed.value().signedAt), len(consensus.Diff(parent, doc)), memory.HeapAlloc/7e6)
		if len(doc.Relays) != relays || doc.Epoch > 2 && doc.Start.Sub(parent.Start) != epoch {
			t.Error("an epoch was late, or lost relays")
		}
	}
	if n.members[0].epoch() != doc.Epoch {
		t.Error("the wiped authority did not catch up")
	}
}
