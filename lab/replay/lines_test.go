package replay

import (
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
)

// playLine plays a load beside the light users, on relays of 20 Mbit/s, and returns the figures after a start.
func playLine(t *testing.T, changes string, length time.Duration, load Flow) Figures {
	t.Helper()
	network := Small{Middles: 8, OneWay: 30 * time.Millisecond, Seed: exact.Seed(t)}
	r := Play(t, Config{
		Scenario: network.With(Chat(lightUsers, length), load), Changes: strings.Split(changes, ";"),
		Patience: time.Hour, Drain: 5 * time.Second, Seed: network.Seed,
	})
	if r.Broken+r.FailedOpens+r.Damaged > 0 {
		t.Error(r)
	}
	return r.Between(5*time.Second, length)
}

func TestABadLineIsNotTakenForAFullOne(t *testing.T) {
	t.Parallel()
	for _, changes := range []string{
		"client0 loss=5", "client0 loss=2 jitter=30ms", "client0 loss=3 burst=100ms",
		"entry*,middle* loss=1", "entry*,middle* jitter=15ms", "entry*,middle* reorder=5", "* mtu=1280",
	} {
		t.Run(changes, func(t *testing.T) {
			t.Parallel()
			f := playLine(t, changes, 20*time.Second, Flow{Bytes: 60 << 20})
			t.Logf("%s: carried %.1f Mbit/s", changes, f.CarriedMbit)
			within(t, "the part of the entry's 20 Mbit/s that one transfer gets", f.CarriedMbit/20, 0.5, 1)
		})
	}
}

func TestAnExitShortOfMemoryDoesNotFillItsLineWithCellsThatItDiscards(t *testing.T) {
	t.Parallel()
	const length = 20 * time.Second
	f := playLine(t, "exit0 memory=17MiB", length, Uploads(150, 60, length))
	within(t, "the part of its 20 Mbit/s that is goodput", f.CarriedMbit/20, 0.68, 1)
}

func TestAnExitsOwnTCPDoesNotStarveItsCells(t *testing.T) {
	t.Parallel()
	const length = 40 * time.Second
	network := Small{Middles: 8, Mbit: 40, OneWay: 20 * time.Millisecond, Seed: exact.Seed(t)}
	chat := Flow{Users: 150, Bytes: 500, ReplyBytes: 16, Gap: 80 * time.Millisecond, To: length}
	r := Play(t, Config{
		Scenario: network.With(Chat(lightUsers, length), chat), Changes: []string{"5s-99s exit0/up mbit=4"},
		Patience: time.Hour, Drain: time.Second, Seed: network.Seed,
	})
	waits := lightWaits(r, 20*time.Second, 30*time.Second)
	within(t, "the light users' median wait in s", waits[len(waits)/2].Seconds(), 0, 8)
	within(t, "the circuits broken", float64(r.Broken), 0, 0)
}

func TestChatStaysQuickAtARelayShortOfCPUOrMemory(t *testing.T) {
	t.Parallel()
	const length = 25 * time.Second
	for changes, load := range map[string]Flow{
		"exit0 cpu=1ms":       Uploads(40, 20, length),
		"entry0 cpu=500us":    Uploads(40, 20, length),
		"entry0 memory=24MiB": Uploads(150, 60, length),
		"exit0 memory=24MiB":  Downloads(150, 60, length),
	} {
		t.Run(changes, func(t *testing.T) {
			t.Parallel()
			f := playLine(t, changes, length, load)
			t.Logf("%s: carried %.1f Mbit/s, small p99 %v ms", changes, f.CarriedMbit, f.Small.P99)
			within(t, "the small messages' p99 in ms", float64(f.Small.P99), 0, 1500)
			within(t, "the goodput in Mbit/s", f.CarriedMbit, 2.5, 20)
		})
	}
}
