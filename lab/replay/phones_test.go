package replay

import (
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/lab/scenario/generate"
)

// Without a ready connection a distant exit adds a handshake. The inboxes' prekeys are short ones.
// Nothing is lost, every link is open and the phones come one at a time, so no draw can excuse a late one.
func TestAColdMessageTakesLittleMoreThanItsDistance(t *testing.T) {
	const nearHandshake, slack = 50 * time.Millisecond, 40 * time.Millisecond
	s := testkit.Must(generate.Network(generate.Params{Seed: 1, Relays: 40, MedianMbit: 200, Load: 1, Duration: time.Second, Clients: 10, Destinations: 10, Authorities: 1}))
	for i := range s.Hosts {
		s.Hosts[i].LossPercent = 0
	}
	visits, _ := PlayPhones(t, Config{Scenario: s, Seed: 1}, Phones{Count: 100, Gap: 1500 * time.Millisecond, Mbit: 100, Draws: 1e12, Prekeys: 430})
	for i, v := range visits {
		if v.First > v.Distance+v.ToEntry+nearHandshake+slack {
			t.Errorf("phone %d waited longer: %+v", i, v)
		}
	}
}
