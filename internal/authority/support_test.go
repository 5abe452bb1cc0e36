package authority

import (
	"slices"
	"testing"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/testkit"
)

func TestADisallowHoldsWhileTheChartersDiffer(t *testing.T) {
	n := startNetwork(t, 4)
	revoked, charter := n.charter.Destinations, n.charter
	for i, m := range n.members {
		charter.Destinations = []string{"new.example:443", "disputed.example:443"}[:1+i/2]
		m.running.Load().destinations.set(charter.Destinations)
	}
	n.until("the change that all want", func(doc *consensus.Document) bool { return slices.Equal(doc.Destinations, charter.Destinations[:1]) })
	testkit.Eventually(t, "the operator to be told of each change", func() bool {
		all, half := charter.Support(t.Context(), revoked), charter.Support(t.Context(), charter.Destinations)
		return all.Agreed && all.Differ && all.Backers == 4 && !half.Agreed && half.Backers == 2
	})
}

// An earlier release refuses a bundle in which a quorum names later rules than its own.
func TestTheFirstVoteForOtherDestinationsNamesTheEarlierRules(t *testing.T) {
	a, state := new(authority), &ledger.State{Published: []directory.Signed{{Document: new(consensus.Document)}}}
	for i, vote := range []struct {
		epoch  uint64
		wanted string
		newest bool
	}{{1, "a:1", false}, {1, "a:1", false}, {2, "a:1", true}, {2, "a:1", true}, {3, "b:1", false}, {4, "b:1", true}} {
		state.Weights.Epoch = vote.epoch
		if got := a.abilitiesFor(state, ledger.Terms{Destinations: []string{vote.wanted}}).Rules; (got == ledger.OwnAbilities().Rules) != vote.newest {
			t.Errorf("vote %d names rules %d", i, got)
		}
	}
}
