package replay

import (
	"slices"
	"testing"
	"time"
)

// The crowd's first flights are several seconds of what the exit's line has to spare.
func TestCrowdOfNewcomersDoesNotHoldUpThoseWhoWereThere(t *testing.T) {
	t.Parallel()
	const end = 6 * time.Second
	s := Small{Mbit: 4, Clients: 8}.With(
		Flow{Users: 20, Bytes: 2500, Gap: time.Second, To: end},
		Flow{Users: 180, Bytes: 300, From: time.Second, Cold: true},
	)
	s.Hosts[0].Mbit = 100 // the entry
	var old []time.Duration
	for range 3 { // one run's median varies by a third with the paths drawn
		r := PlayMessages(t, Config{Scenario: s})
		for i, send := range r.Scenario.Sends {
			if !r.Scenario.Streams[send.Stream].Cold() {
				old = append(old, r.Waits[i])
			}
		}
		t.Logf("newcomers' median %v ms", r.ColdFirst.P50)
		if r.Small.Never > 0 {
			t.Error(r)
		}
	}
	slices.Sort(old)
	t.Logf("those who were there: %s", quantiles(old))
	if old[len(old)/2] > 700*time.Millisecond {
		t.Fail()
	}
}

func TestNewcomersChatGoesAheadOfAttachments(t *testing.T) {
	t.Parallel()
	const end = 12 * time.Second
	r := PlayMessages(t, Config{Drain: time.Second, Scenario: Small{Mbit: 5}.With(
		Uploads(15, 5, end), Downloads(15, 5, end), Flow{Users: 30, Bytes: 300, From: 5 * time.Second, Gap: 5 * time.Second, To: 10 * time.Second, Cold: true},
	)})
	t.Logf("newcomers waited %v ms at most, and %d builds were refused", r.ColdFirst.Max, r.Relays.Refusals)
	if r.ColdFirst.Count == 0 || r.ColdFirst.Max > 1500 || r.ColdFirst.Never > 0 {
		t.Fail()
	}
}

// No grant holds back what destinations send in small pieces, so links must get that much less.
func TestExitLeavesRoomInItsLineForDestinationsChat(t *testing.T) {
	t.Parallel()
	const end = 8 * time.Second
	s := Small{Mbit: 100}.With(Flow{Users: 60, Bytes: 2000, Gap: time.Second / 3, To: end}, Flow{Users: 60, Bytes: 100, ReplyBytes: 1500, Gap: time.Second, To: end})
	s.Hosts[1].Mbit = 4 // the exit
	exit := PlayMessages(t, Config{Scenario: s}).Between(3*time.Second, end).Link("exit0")
	t.Logf("its line dropped %d packets, and carried %.1f Mbit/s", exit.Down.BufferDrops, exit.DownMbit)
	if exit.Down.BufferDrops > 20 || exit.DownMbit < 3.2 {
		t.Fail()
	}
}
