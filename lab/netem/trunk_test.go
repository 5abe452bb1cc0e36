package netem

import (
	"math"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestLinksBehindOneTrunkShareItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		neighbour := netip.MustParseAddrPort("127.0.0.1:1")
		trunk := &Trunk{State: &TrunkState{}, Buffer: 5 * time.Millisecond, Inside: func(peer netip.AddrPort) bool { return peer == neighbour }}
		newLink := func() *Link { return NewLink(Settings{Mbit: 100, TrunkMbit: 8}, Geography{Trunk: trunk}) }
		a, b := newLink(), newLink()
		var across, inside float64
		for range 10_000 { // ten seconds, in which each link is offered about 8 Mbit/s for the outside
			if _, ok := a.admit(up, netip.AddrPort{}, a.now(), 1000-udpOverhead); ok {
				across += 1000
			}
			taken, _ := b.reserve(up, netip.AddrPort{}, b.now(), 1000)
			across += float64(taken)
			if _, ok := b.admit(up, neighbour, b.now(), 1000-udpOverhead); ok {
				inside += 1000
			}
			time.Sleep(time.Millisecond)
		}
		if math.Abs(across/1e7-1) > 0.02 || inside != 1e7 {
			t.Errorf("%.0f bytes crossed the trunk and %.0f stayed behind it, want 10 MB of each", across, inside)
		}
	})
}
