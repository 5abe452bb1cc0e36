//go:build trial

package authority

import (
	"flag"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/testkit"
)

var probeMbit = flag.Int64("probe-mbit", 400, "each authority's bandwidth")

// TestSixThousandRelays runs seven real authorities in one process. The relays are
// only descriptors, whose probes take their real time and return their capacity.
func TestSixThousandRelays(t *testing.T) {
	const relays, epoch = 6000, 20 * time.Second
	n := newNetwork(t, 7)
	n.charter.Epoch = config.Duration(epoch)
	n.charter.Probing = Probing{FoundingRelays: relays, ProbeLength: config.Duration(500 * time.Millisecond)}
	for _, m := range n.members {
		path := m.seat.Dir + "/" + ConfigFile
		cfg := testkit.Must(Load(path))
		cfg.Bandwidth = config.Rate(*probeMbit * 1e6)
		check(t, config.Write(path, cfg))
		check(t, n.charter.Save(m.seat.Dir))
	}
	var total int64
	for n.relays = nil; len(n.relays) < relays; {
		r, i := &testRelay{identity: keys.Generate()}, len(n.relays)
		r.capacity.Store(min(int64(1e6*(1+8*math.Exp(1.4*rand.NormFloat64()))), 1e9))
		r.descriptor = directory.Descriptor{
			Addr:      netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1+i)),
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
	n.tracker = n.follow()
	doc := testkit.Must(n.tracker.Wait(t.Context()))
	t.Logf("founded after %v with %d relays; %d bytes", time.Since(began), len(doc.Relays), len(doc.Encode()))

	for range 5 {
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
