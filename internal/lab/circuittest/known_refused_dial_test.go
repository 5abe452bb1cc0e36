//go:build knownbugs

package circuittest

import (
	"testing"
	"time"
)

// The proxy resets a connection whose dial may have delivered, where it would otherwise reply with the reason.
func TestKnownBugRefusedDialIsReset(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		s, _ := n.warmSession(t)
		d := n.hostTill()
		go n.Nodes[0].Drain(t.Context())
		time.Sleep(time.Millisecond)
		conn := d.pay(t, s)
		if err := conn.Established(t.Context()); conn.MayDeliver() {
			t.Errorf("the entry refused the dial, which paid %d times, and it ended in doubt: %v", d.payments.Load(), err)
		}
	})
}
