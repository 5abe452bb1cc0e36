package replay

import (
	"slices"
	"testing"
	"time"
)

// Every receipt has come by the fault, and no reply has been made. A third of the users lose their entry or their exit.
func TestAPathThatDiesBetweenReceiptAndReplyCostsSeconds(t *testing.T) {
	t.Parallel()
	for _, relay := range []string{"entry0", "exit0"} {
		for _, fault := range []string{"kill", "pause", "cut"} {
			t.Run(relay+" "+fault, func(t *testing.T) {
				t.Parallel()
				users := Flow{Users: 30, Bytes: 100, ReplyBytes: 300, From: time.Second}
				s := Small{Entries: 3, Exits: 3, Middles: 8, OneWay: 30 * time.Millisecond}.With(users)
				for i := range s.Sends {
					s.Sends[i].ReplyAfter = 700 * time.Millisecond
				}
				r := PlayMessages(t, Config{Scenario: s, Changes: []string{"1600ms " + relay + " " + fault}})
				if slowest := slices.Max(r.Waits); slowest > 4*time.Second || len(r.Violations) > 0 {
					t.Errorf("the slowest reply took %v; violations: %v", slowest, r.Violations)
				}
			})
		}
	}
}
