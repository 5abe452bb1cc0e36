package replay

import (
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/lab/scenario/generate"
)

// Without a ready connection a distant exit adds a handshake. The inboxes' prekeys are among the consensus's additions.
func TestAColdMessageTakesLittleMoreThanItsDistance(t *testing.T) {
	const nearHandshake, slack = 100 * time.Millisecond, 40 * time.Millisecond
	s := testkit.Must(generate.Network(generate.Params{Seed: 1, Relays: 40, MedianMbit: 200, Load: 1, Duration: time.Second, Clients: 10, Destinations: 10, Authorities: 1}))
	for i := range s.Hosts {
		s.Hosts[i].LossPercent = 0
	}
	visits, _ := PlayPhones(t, Config{Scenario: s, Seed: 1}, Phones{Count: 100, Gap: 300 * time.Millisecond, Mbit: 100, Draws: 1e12, Prekeys: 80})
	late := 0
	for _, v := range visits {
		if v.First > v.Distance+v.ToEntry+nearHandshake+slack {
			late++
		}
	}
	if late > len(visits)/10 { // a few meet a connection that is being renewed; a quarter have a distant exit
		t.Errorf("%d of %d phones waited longer: %v", late, len(visits), visits)
	}
}
