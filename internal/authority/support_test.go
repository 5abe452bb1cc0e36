package authority

import (
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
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

// A disallow does not wait for the operators to agree on what comes instead, and the network outlives an empty list.
func TestTheLastDestinationGoesBeforeItsSuccessorIsAgreed(t *testing.T) {
	n := startNetwork(t, 4)
	successors := [][]string{{"one.example:443"}, {"two.example:443"}}
	for i, m := range n.members {
		m.running.Load().destinations.set(successors[i/2])
	}
	n.until("an empty list", func(doc *consensus.Document) bool { return len(doc.Destinations) == 0 })
	testkit.Eventually(t, "status to say so", func() bool { return strings.Contains(n.status(n.members[0]).NoPath, "allows no destination") })
	for _, m := range n.members {
		m.running.Load().destinations.set(successors[0])
	}
	n.until("the successor", func(doc *consensus.Document) bool { return slices.Equal(doc.Destinations, successors[0]) })
}
