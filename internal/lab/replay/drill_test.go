package replay

import (
	"testing"
	"time"
)

// The relays' uplinks carry about two thirds of what the drill asks of them, and no relay is told.
func TestPaddingGivesWayToChatInSharedUplinks(t *testing.T) {
	t.Parallel()
	const call, end = 2 * time.Second, 7 * time.Second
	r := Play(t, Config{
		Scenario: Small{Entries: 4, Exits: 4, Middles: 8, Mbit: 20, OneWay: 50 * time.Millisecond}.With(Chat(60, end), Uploads(10, 5, end)),
		Changes: []string{
			"entry* trunk=uplink0", "exit* trunk=uplink1", "middle[0-3] trunk=uplink2", "middle[4-7] trunk=uplink3",
			"uplink* mbit=40 buffer=2s", call.String() + " authority0 drill=1s",
		},
	})
	before, during := r.Between(0, call).Small.P50, r.Between(call+DrillNotice, call+DrillNotice+time.Second).Small.P50
	readings := r.Drills[0].Readings
	t.Logf("chat's median is %.0f ms, and %.0f in the drill; the votes are %.2f", before, during, readings)
	if during > before+400 || readings[len(readings)/2] < 0.4 {
		t.Fail()
	}
}
