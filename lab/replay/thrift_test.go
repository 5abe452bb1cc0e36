package replay

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
)

// The surge's chat alone would take all of the host's CPU, if each message had cells of its own.
func TestASurgeAtAShortCPUIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	const from, to, end = 5 * time.Second, 30 * time.Second, 50 * time.Second
	for change, want := range map[string]struct{ mbit, after float64 }{
		"exit0 cpu=1ms":           {3.5, 300},
		"3s-999s client0 cpu=1ms": {1, 1500},
		"entry0 cpu=1ms":          {1, 1500}, // which is then still carrying the surge's attachments
	} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			r := PlayMessages(t, Config{
				Scenario: Small{Entries: 1, Mbit: 100}.With(
					Flow{Users: 20, Bytes: 200, Gap: time.Second, To: end},
					Flow{Users: 60, Bytes: 200, Gap: 100 * time.Millisecond, From: from, To: to},
					Flow{Users: 20, Bytes: 100_000, Gap: 4 * time.Second, From: from, To: to},
				),
				Changes: []string{change}, Seed: exact.Seed(t), Drain: time.Minute,
			})
			surge, after := r.Between(from+5*time.Second, to), r.Between(to+10*time.Second, end)
			t.Logf("carried %.1f of %.1f Mbit/s; chat's p99 was %v ms, and then %v", surge.CarriedMbit, surge.OfferedMbit, surge.Small.P99, after.Small.P99)
			within(t, "the goodput in Mbit/s", surge.CarriedMbit, want.mbit, 10)
			within(t, "chat's p99 in the surge, in ms", float64(surge.Small.P99), 0, 2000)
			within(t, "its p99 from 10 s after", float64(after.Small.P99), 0, want.after)
			if whole := r.Between(0, end); whole.Broken > 0 || len(r.Violations) > 0 {
				t.Errorf("%d circuits broke; violations: %v", whole.Broken, r.Violations)
			}
		})
	}
}

// About half of the users cross the host. The exit's CPU is offered about twice what it can carry.
func TestAShortOrPausedHostKeepsCarryingAndDelaysNobodyElse(t *testing.T) {
	t.Parallel()
	const from, end = 6 * time.Second, 14 * time.Second
	for change, want := range map[string]struct{ carried, p99 float64 }{
		"exit0 cpu=2ms":               {0.6, 2000},
		"2s-2.1s/200ms exit0 pause":   {0.9, 500},
		"2s-2.1s/200ms client0 pause": {0.9, 500},
	} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			r := PlayMessages(t, Config{
				Scenario: Small{Entries: 2, Exits: 2, Clients: 2, Mbit: 100, OneWay: 20 * time.Millisecond}.With(
					Flow{Users: 60, Bytes: 800, Gap: 400 * time.Millisecond, To: end},
					Flow{Users: 16, Bytes: 100_000, Gap: 2 * time.Second, To: end},
				),
				Changes: []string{change}, Seed: exact.Seed(t), Drain: time.Minute,
			})
			f, waits := r.Between(from, end), slices.Sorted(slices.Values(r.Waits))
			t.Logf("carried %.1f of %.1f Mbit/s; chat's p99 was %v ms", f.CarriedMbit, f.OfferedMbit, f.Small.P99)
			within(t, "the part that is carried", f.CarriedMbit/f.OfferedMbit, want.carried, 1.2)
			within(t, "chat's p99 in ms", float64(f.Small.P99), 0, want.p99)
			within(t, "the wait in ms of the quickest quarter, of which 160 are distance", waits[len(waits)/4].Seconds()*1000, 160, 185)
			if r.Broken+r.GivenUp > 0 || len(r.Violations) > 0 {
				t.Errorf("%d circuits broke, and %d were given up; violations: %v", r.Broken, r.GivenUp, r.Violations)
			}
		})
	}
}
