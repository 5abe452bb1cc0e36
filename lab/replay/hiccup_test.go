package replay

import (
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
)

// Chat takes about two thirds of the entry's line, so resends and pings for what is only late would overfill it.
func TestAHiccupAtABusyRelayDoesNotFeedOnItself(t *testing.T) {
	t.Parallel()
	for name, changes := range map[string]string{
		"pause":   "3s-99s entry0 mbit=2.2 buffer=2s;8s-8.3s entry0 pause",
		"shallow": "3s-99s entry0 mbit=2.2;8s-8.5s entry0 pause",
		"up":      "3s-99s entry0/up mbit=2.5 buffer=2s;8s-8.2s entry0/up mbit=0.8",
		"down":    "3s-99s entry0/down mbit=2.5 buffer=2s;8s-8.2s entry0/down mbit=0.8",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const length = 16 * time.Second
			network := Small{Middles: 8, Mbit: 10, Seed: exact.Seed(t)}
			r := Play(t, Config{Scenario: network.With(Chat(60, length)), Changes: strings.Split(changes, ";"), Seed: network.Seed})
			within(t, "the median wait in ms, from 3 s after it", float64(r.Between(11*time.Second, 13*time.Second).Small.P50), 0, 600)
		})
	}
}
