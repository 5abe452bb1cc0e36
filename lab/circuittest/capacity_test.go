package circuittest

import (
	"io"
	"math"
	"net"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
)

// The time is simulated, so the machine's speed plays no part.
func TestOneTransferOutrunsTheFastestMiddle(t *testing.T) {
	t.Parallel()
	middles := []float64{2, 5, 20, 50}
	specs := []Spec{{Side: consensus.Entry, Mbit: 200}, {Side: consensus.Exit, Mbit: 200}}
	for tier, mbit := range middles {
		specs = append(specs, Spec{Tier: uint8(tier), Mbit: mbit})
	}
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		const size = 30e6
		s, _ := n.newSession()
		conn := dial(t, s, n.Host(func(c net.Conn) { _, _ = io.CopyN(io.Discard, c, size) }))
		began := time.Now()
		_, _ = conn.Write(randomBytes(size))
		if _, err := io.ReadAll(conn); err != nil {
			t.Fatal(err)
		}
		mbit := size * 8 / 1e6 / time.Since(began).Seconds()
		t.Logf("%.1f Mbit/s", mbit)
		if mbit <= 50 {
			t.Errorf("%.1f Mbit/s is no faster than the fastest middle", mbit)
		}
		total := 0.0
		for _, leg := range conn.Legs() {
			total += float64(leg.CellsSent)
		}
		for slot, leg := range conn.Legs() {
			if share, want := float64(leg.CellsSent)/total, middles[slot]/77; math.Abs(share/want-1) > 0.2 {
				t.Errorf("the %g Mbit/s middle carried %.1f%%, not %.1f%%", middles[slot], 100*share, 100*want)
			}
		}
	})
}
