package authority

import (
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func TestAFoundingMeasuresNobodyUntilItsLastRelayComesAndSaysSo(t *testing.T) {
	n := newNetwork(t, 1)
	n.start(n.members...)
	for _, r := range n.relays[1:testRelays] {
		n.publish(r)
	}
	status := func() Status {
		s, _ := readStatus(testkit.Context(t), n.charter.Members[0], nil) // a failure reaches nobody
		return s
	}
	testkit.Eventually(t, "word of the missing relay", func() bool { return strings.Contains(status().Summary(), "for 1 more of the founding relays") })
	time.Sleep(2 * time.Second)
	if s := status(); s.Reachable != testRelays-1 || s.Measured > 0 {
		t.Errorf("it has reached %d relays, and measured %d", s.Reachable, s.Measured)
	}
	n.found()
}
