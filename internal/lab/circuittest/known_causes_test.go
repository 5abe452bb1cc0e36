//go:build knownbugs

package circuittest

import (
	"os"
	"syscall"
	"testing"

	"lanternpost/internal/lab/testkit"
)

// The other two exits reach the destination.
func TestKnownBugAnExitsFirewallReadsAsADeadDestination(t *testing.T) {
	specs, _ := failingExits(1, 0, os.NewSyscallError("connect", syscall.ECONNREFUSED))
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		conn := testkit.Must(s.Dial(t.Context(), n.Host(echoStream)))
		defer conn.Abort()
		if err := conn.Established(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
