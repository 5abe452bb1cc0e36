package weights

import (
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

// detour runs an epoch in which some votes reach every relay only through others.
func (n *testNetwork) detour(t *testing.T, votes int) {
	in := n.input()
	for _, vote := range in.Votes[:votes] {
		for i := range vote.Reports {
			vote.Reports[i].Detoured = true
		}
	}
	n.apply(t, in)
}

func TestOnlyEntriesAreMarkedAsUnmeasuredAndOnlyByMoreThanFUnderTheNewRules(t *testing.T) {
	for name, test := range map[string]struct {
		votes              int
		earlierRules, want bool
	}{"a liar": {votes: 1}, "two": {votes: 2, want: true}, "before the rules": {votes: 4, earlierRules: true}} {
		n := newNetwork().crowd(12, 100)
		n.params.BeforeRestarts = test.earlierRules
		n.run(t, 2)
		n.detour(t, test.votes)
		for _, r := range n.relays {
			if marked := n.doc.Lookup(r.ID).IsUnmeasured(); marked != (test.want && r.WillEnter) {
				t.Errorf("%s: relay %d is marked: %v", name, r.ID[0], marked)
			}
		}
	}
}

func TestAnEntryStaysUnmeasuredForAWeekEvenThroughAnAbsence(t *testing.T) {
	n := newNetwork().crowd(12, 100)
	entry := n.relays[0]
	n.run(t, 2)
	n.detour(t, 4)
	last := n.doc.Start
	for day := 1; day <= 9; day++ { // the test network's epochs start a day apart
		testkit.Must(0, n.state.UnmarshalBinary(testkit.Must(n.state.MarshalBinary())))
		entry.down = day == 2
		n.run(t, 1)
		if line := n.doc.Lookup(entry.ID); !entry.down && line.IsUnmeasured() != (n.doc.Start.Sub(last) <= 7*24*time.Hour) {
			t.Errorf("on day %d it is marked: %v", day, line.IsUnmeasured())
		}
	}
}
