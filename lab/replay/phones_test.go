package replay

import (
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/lab/scenario/generate"
)

// Without a ready connection a distant exit adds a handshake. The inboxes' prekeys are short ones. Nothing is lost, and every link is open.
func TestAColdMessageTakesLittleMoreThanItsDistance(t *testing.T) {
	const slack = 40 * time.Millisecond
	for name, c := range map[string]struct {
		gap, nearHandshake time.Duration
		mostLate           int
	}{
		"one at a time": {1500 * time.Millisecond, 50 * time.Millisecond, 0},
		"overlapping":   {300 * time.Millisecond, 100 * time.Millisecond, 10}, // a few find the ready connection taken
	} {
		t.Run(name, func(t *testing.T) {
			s := testkit.Must(generate.Network(generate.Params{Seed: 1, Relays: 40, MedianMbit: 200, Load: 1, Duration: time.Second, Clients: 10, Destinations: 10, Authorities: 1}))
			for i := range s.Hosts {
				s.Hosts[i].LossPercent = 0
			}
			visits, _ := PlayPhones(t, Config{Scenario: s, Seed: 1}, Phones{Count: 100, Gap: c.gap, Mbit: 100, Draws: 1e12, Prekeys: 430})
			late := 0
			for i, v := range visits {
				if v.First > v.Distance+v.ToEntry+c.nearHandshake+slack {
					t.Logf("phone %d waited longer: %+v", i, v)
					late++
				}
			}
			within(t, "the number of late phones", float64(late), 0, float64(c.mostLate))
		})
	}
}
