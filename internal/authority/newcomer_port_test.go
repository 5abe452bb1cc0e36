package authority

import (
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestANewcomerWhosePeerPortIsBlockedIsNotHandedTheNetwork(t *testing.T) {
	checkDeafNewcomer(t, 3, 2)
}

func TestAQuorumThatIsLeavingHandsNothingToANewcomerThatCannotConnect(t *testing.T) {
	checkDeafNewcomer(t, 4, 1)
}

// Fewer than four authorities need every one, so a handover to one that they cannot hear would end the epochs.
func checkDeafNewcomer(t *testing.T, founders, staying int) {
	n, newcomers, entries := startWithNewcomers(t, founders, 1, testEpoch)
	deaf, nowhere := newcomers[0], testkit.ServerAddress()
	for _, m := range n.members[:founders] {
		n.detours.Store(m.seat.Address+" "+deaf.seat.PeerAddress, nowhere)
		n.detours.Store(deaf.seat.Address+" "+m.seat.PeerAddress, nowhere)
	}
	n.charter.Members = append(n.charter.Members[:staying], entries[0])
	n.restart(deaf)
	n.restart(n.members[:founders]...)
	for _, m := range n.members[:founders] {
		testkit.Eventually(t, "the change to wait", func() bool {
			status := n.status(m)
			if slices.Contains(status.Members, entries[0].Key) {
				t.Fatal("it was made a member")
			}
			return strings.Contains(status.Withheld, "check the peer ports")
		})
	}
	n.advance(3)
	n.detours.Clear()
	n.votes(deaf)
}
