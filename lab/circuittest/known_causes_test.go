//go:build knownbugs

package circuittest

import (
	"os"
	"syscall"
	"testing"
)

// The third exit reaches the destination.
func TestKnownBugTwoExitsFirewallsReadAsADeadDestination(t *testing.T) {
	specs, _ := failingExits(2, 0, os.NewSyscallError("connect", syscall.ECONNREFUSED))
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		if err := dial(t, s, n.Host(echoStream)).Established(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
