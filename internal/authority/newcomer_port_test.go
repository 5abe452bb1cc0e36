package authority

import (
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/lab/testkit"
)

// Three authorities need all three, so a handover to one that they cannot hear would end the epochs.
func TestANewcomerWhosePeerPortIsBlockedIsNotHandedTheNetwork(t *testing.T) {
	n, newcomers, entries := startWithNewcomers(t, 3, 1, testEpoch)
	deaf, nowhere := newcomers[0], testkit.ServerAddress()
	for _, m := range n.members[:3] {
		n.detours.Store(m.seat.Address+" "+deaf.seat.PeerAddress, nowhere)
		n.detours.Store(deaf.seat.Address+" "+m.seat.PeerAddress, nowhere)
	}
	n.charter.Members[2] = entries[0]
	n.restart(deaf)
	n.restart(n.members[:3]...)
	testkit.Eventually(t, "the change to wait", func() bool {
		status := n.status(n.members[0])
		if slices.Contains(status.Members, entries[0].Key) {
			t.Fatal("it was made a member")
		}
		return strings.Contains(status.Withheld, "check the peer ports")
	})
	n.advance(3)
	n.detours.Clear()
	n.votes(deaf)
}
