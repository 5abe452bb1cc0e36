package authority

import (
	"slices"
	"testing"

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
