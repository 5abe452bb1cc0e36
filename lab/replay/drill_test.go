package replay

import (
	"testing"
	"time"

	"lanternpost/lab/figures"
)

// The relays' uplinks carry about two thirds of what they claim, and no relay is told. Users come for the last drills, after the founding.
func TestPaddingGivesWayToChatInSharedUplinks(t *testing.T) {
	t.Parallel()
	watchChatBesidePadding(t, 4)
}

func watchChatBesidePadding(t *testing.T, watched int) {
	const unwatched = 11
	drills := unwatched + watched
	first, end := unwatched*drillGap, time.Duration(drills)*drillGap
	chat, uploads := Chat(60, end), Uploads(10, 5, end)
	chat.From, uploads.From = first-time.Second, first-time.Second
	r := Play(t, Config{
		Scenario: Small{Entries: 4, Exits: 4, Middles: 8, Mbit: 20, OneWay: 50 * time.Millisecond}.With(chat, uploads),
		Changes: []string{
			"entry* trunk=uplink0", "exit* trunk=uplink1", "middle[0-3] trunk=uplink2", "middle[4-7] trunk=uplink3",
			"uplink* mbit=40 buffer=2s", "0s-1s/" + drillGap.String() + " authority0 drill=1s",
		},
	})
	before, during := r.Between(first, first+2*time.Second).Small.P50, figures.Wait(0)
	for start := first + DrillNotice; start < end; start += drillGap {
		during += r.Between(start, start+time.Second).Small.P50 / figures.Wait(watched)
	}
	readings := r.Drills[drills-1].Readings
	t.Logf("chat's median is %.0f ms, and %.0f in the drills; the votes are %.2f", before, during, readings)
	if during > before+400 || readings[len(readings)/2] < 0.4 {
		t.Fail()
	}
}

// Another program's TCP must have time to regain what the users' bulk took from it, or load would raise a reading.
func TestBulkPausesWellBeforeADrillAndThenReturns(t *testing.T) {
	t.Parallel()
	const start = 10*time.Second + DrillNotice
	r := Play(t, Config{
		Scenario: Small{Entries: 2, Exits: 2, Middles: 4, Mbit: 10}.With(Uploads(8, 8, 20*time.Second)),
		Changes:  []string{"10s-11s authority0 drill=1s"},
	})
	goodput := func(from time.Duration) float64 { return r.Between(from, from+time.Second).CarriedMbit }
	usual, before, after := goodput(start-3*time.Second), goodput(start-time.Second), goodput(start+3*time.Second)
	if t.Logf("%.1f Mbit/s, then %.1f, then %.1f", usual, before, after); before > usual/10 || after < usual*0.7 {
		t.Fail()
	}
}
