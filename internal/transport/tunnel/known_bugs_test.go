//go:build knownbugs

package tunnel

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// The route changes just after the socket has looked at it, on a system that cannot pin a datagram to the old one.
func TestKnownBugMoveKeepsPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, entry := newPaperNetwork(t), netip.MustParseAddrPort("[2001:db8::7]:443")
		n.send(entry, 0)
		time.Sleep(time.Second)
		n.send(entry, 0)
		n.locked(func() { n.source6, n.sentTo = n.source6.Next(), nil })
		n.send(entry, 0)
		n.locked(func() {
			if len(n.sentTo) > 0 && n.ports == 0 {
				t.Error("the new network has seen a datagram from the old port")
			}
		})
	})
}
