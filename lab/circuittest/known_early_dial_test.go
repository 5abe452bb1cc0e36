//go:build knownbugs

package circuittest

import "testing"

// Two other exits work, and the dead one has never had the data.
func TestKnownBugEarlyDialIsReset(t *testing.T) {
	Simulate(t, withThreeExits(), func(t *testing.T, n *Network) {
		s, exit := n.warmSession(t)
		d := n.hostTill()
		exit.Cut()
		d.wantPaidOnce(t, d.pay(t, s))
	})
}
