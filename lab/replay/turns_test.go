package replay

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
	"lanternpost/lab/scenario"
)

const shortExit, shortGateway = "exit0 cpu=1ms", "0s-9999s client0 cpu=1ms"

// The CPU just carries the first crowd, and no line is full.
func TestAShortCPUFinishesWhatItStarts(t *testing.T) {
	t.Parallel()
	const s = time.Second
	upload, download := Flow{Bytes: 300_000}, Flow{Bytes: 100, ReplyBytes: 300_000}
	for name, c := range map[string]struct {
		change           string
		files            Flow
		from, end, drain time.Duration
		part             float64
	}{
		"uploads at an exit":     {shortExit, upload, 10 * s, 30 * s, 10 * time.Minute, 0.85},
		"downloads at an exit":   {shortExit, download, 20 * s, 45 * s, s, 0.7},
		"uploads at a gateway":   {shortGateway, upload, 20 * s, 45 * s, s, 0.85},
		"downloads at a gateway": {shortGateway, download, 20 * s, 45 * s, s, 0.85},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play := func(users int) float64 {
				files := c.files
				files.Users, files.Gap, files.To = users, 10*s, c.end
				return PlayMessages(t, Config{
					Scenario: Small{Entries: 2, Mbit: 100}.With(files, Flow{Users: users, Bytes: 300, Gap: 2 * s, To: c.end}),
					Changes:  []string{c.change}, Seed: exact.Seed(t), Drain: c.drain,
				}).Between(c.from, c.end).CarriedMbit
			}
			full, overloaded := play(30), play(130)
			if t.Logf("%s: goodput went from %.1f to %.1f Mbit/s", name, full, overloaded); overloaded < c.part*full {
				t.Fail()
			}
		})
	}
}

// lastWait returns that of the last stream's only message.
func lastWait(r *Result) time.Duration {
	return r.Waits[slices.IndexFunc(r.Scenario.Sends, func(s scenario.Send) bool { return s.Stream == len(r.Scenario.Streams)-1 })]
}

// One user sends a long file on each of many circuits, which takes the CPU minutes. Equal shares would carry the newcomer's in 5 s.
func TestOneUserCannotHoldTheTurns(t *testing.T) {
	t.Parallel()
	const circuits = 40
	for change, limit := range map[string]time.Duration{shortExit: 40 * time.Second, shortGateway: 10 * time.Second} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			s := Small{Entries: 2, Mbit: 100}.With(Flow{Users: circuits, Bytes: 4_000_000}, Flow{Bytes: 150_000, From: 20 * time.Second})
			for i := range circuits {
				s.Streams[i].User = "greedy"
			}
			r := PlayMessages(t, Config{Scenario: s, Changes: []string{change}, Seed: exact.Seed(t), Drain: limit})
			t.Logf("the newcomer's file took %v", lastWait(r))
			within(t, "the newcomer's wait in s", lastWait(r).Seconds(), 0, limit.Seconds())
		})
	}
}

// Chat makes the exit shed. The first uploads have lines that carry a few cells a second.
func TestSlowTransfersCannotHoldTheTurns(t *testing.T) {
	t.Parallel()
	const slow, end = 30, 50 * time.Second
	s := Small{Entries: 2, Clients: slow + 1, Mbit: 100}.With(
		Flow{Users: slow, Bytes: 4_000_000, From: 8 * time.Second},
		Flow{Users: 60, Bytes: 200, Gap: 100 * time.Millisecond, To: end},
		Flow{Bytes: 1_000_000, From: 25 * time.Second},
	)
	fast := s.OfKind(scenario.Client)[slow]
	for i := range s.Streams {
		if stream := &s.Streams[i]; i < slow {
			s.Hosts[stream.Client].Mbit = 0.064
		} else {
			stream.Client = fast
		}
	}
	r := PlayMessages(t, Config{Scenario: s, Changes: []string{shortExit}, Seed: exact.Seed(t), Drain: time.Second})
	t.Logf("the newcomer's file took %v", lastWait(r))
	within(t, "the newcomer's wait in s", lastWait(r).Seconds(), 0, 20)
}

// The last files wait several times as long as a stream does for an inbox that is silent.
func TestATransferKeepsItsCircuitWhileItWaitsForItsTurn(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"5s-9999s exit0 cpu=2ms", "5s-9999s client0 cpu=2ms"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			const users = 16
			var dials atomic.Int64
			r := PlayMessages(t, Config{
				Scenario: Small{Entries: 2, Mbit: 100}.With(
					Flow{Users: users, Bytes: 1_500_000, From: 10 * time.Second}, Flow{Users: users, Bytes: 100, ReplyBytes: 1_500_000, From: 10 * time.Second},
				),
				Changes: []string{change}, Seed: exact.Seed(t), Drain: time.Hour, Patience: time.Hour,
				OnCircuit: func(string, time.Duration, string, string) { dials.Add(1) },
			})
			waits := slices.Sorted(slices.Values(r.Waits))
			t.Logf("the files took %v, %v and %v", waits[0], waits[users/2], waits[len(waits)-1])
			within(t, "the circuits", float64(dials.Load()), 2*users, 3*users)         // one for each stream and each upload, and no successor
			within(t, "the longest wait in s", waits[len(waits)-1].Seconds(), 80, 300) // their cells alone take the CPU 83 s
			within(t, "the first quarter's wait, over the longest", float64(waits[users/2])/float64(waits[len(waits)-1]), 0, 0.75)
			if r.Broken+r.FailedOpens+r.GivenUp+len(r.Violations) > 0 {
				t.Errorf("%d circuits broke, %d did not open and %d were given up; violations: %v", r.Broken, r.FailedOpens, r.GivenUp, r.Violations)
			}
		})
	}
}
