package replay

import (
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
)

// An hour has a dozen epochs here, and about six terms of every stream. Those who find no place go on waiting.
// Then the users of the second client vanish, and the relays have room for all of the first's.
func TestAnHourOfOverloadStallsNoWorkingStreamAndEnds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		users  int
		change string
	}{
		"entry":   {50, "entry0 memory=2MiB"},
		"exit":    {24, "exit0 memory=2MiB"},
		"middles": {130, "middle* memory=2MiB"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := Small{Clients: 2, Seed: exact.Seed(t)}
			r := PlayMessages(t, Config{
				Scenario: network.With(Flow{Users: c.users, Bytes: 300, Gap: time.Minute, To: time.Hour, Cold: true}),
				Changes:  []string{c.change, "61m-2h client1 kill"}, Seed: network.Seed, Epoch: 5 * time.Minute, Drain: 15 * time.Minute,
			})
			workingFrom, waiting := map[int]time.Duration{}, 0
			var longest, end time.Duration
			for i, send := range r.Scenario.Sends {
				wait := waitOf(r, i)
				if from, known := workingFrom[send.Stream]; !known {
					if workingFrom[send.Stream] = send.At + wait; send.At+wait > time.Hour {
						waiting++
					}
				} else if send.At > from {
					longest = max(longest, wait)
				}
				if send.Stream%2 == 0 {
					end = max(end, send.At+wait)
				}
			}
			t.Logf("%s: %d streams waited for the whole hour, and a working one for %v; the backlog ended at %v", name, waiting, longest, end)
			within(t, "the streams that found no place", float64(waiting), 3, float64(c.users)/2)
			within(t, "a working stream's longest wait in s", longest.Seconds(), 0, 10)
			within(t, "the backlog's end in minutes", end.Minutes(), 60, 72)
			if len(r.Violations) > 0 {
				t.Error(r.Violations)
			}
		})
	}
}
