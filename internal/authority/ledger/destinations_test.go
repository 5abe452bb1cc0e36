package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// voteOn has each member name a list of destinations. The first two have restarted with a new witness.
func (c *council) voteOn(s *State, mostRules uint32, lists ...string) *State {
	var ballots [][]byte
	for i, list := range lists {
		vote := c.honest
		if vote.Terms.Destinations = strings.Fields(list); i < 2 {
			vote.Terms.Witnesses = []keys.ID{c.relays[0].ID()}
		}
		vote.Rules = mostRules
		ballots = append(ballots, s.Vote(c.members[i], vote))
	}
	return c.step(testkit.Must(s.Next(Bundle(ballots))))
}

func TestEachDestinationChangesByItsOwnQuorum(t *testing.T) {
	c := newCouncil(4, 9)
	c.honest.Terms.Destinations = []string{"a:1", "b:1"}
	state := c.epoch(c.genesis)
	for name, test := range map[string]struct {
		lists []string
		want  string
	}{
		"all allow and disallow":   {[]string{"c:1", "c:1", "c:1", "c:1"}, "c:1"},
		"one is down":              {[]string{"a:1", "a:1", "a:1"}, "a:1"},
		"one objects":              {[]string{"a:1", "a:1", "a:1", "b:1 z:1 z:1 z:1"}, "a:1"},
		"another change is midway": {[]string{"a:1 c:1", "a:1", "a:1 c:1", "a:1"}, "a:1"},
		"two quorums":              {[]string{"a:1", "a:1 c:1", "a:1 c:1", "a:1 b:1 c:1"}, "a:1 c:1"},
		"no quorum":                {[]string{"c:1", "c:1", "a:1 b:1", "a:1 b:1"}, "a:1 b:1"},
		"none is left":             {[]string{"", "", ""}, ""},
	} {
		next := testkit.Must(Decode(c.voteOn(state, rules, test.lists...).Encode()))
		want := state.Terms
		if want.Destinations = strings.Fields(test.want); !next.Terms.Equal(want) || !slices.Equal(next.Latest().Destinations, want.Destinations) {
			t.Errorf("%s: the terms are %+v, and the document allows %v", name, next.Terms, next.Latest().Destinations)
		}
		if earlier := c.voteOn(state, destinationRules-1, test.lists...); !bytes.Equal(earlier.terms, state.terms) {
			t.Errorf("%s: votes under the earlier rules gave %s", name, earlier.terms)
		}
	}
}

func TestQuorumsThatTogetherAllowTooManyStillDisallow(t *testing.T) {
	c := newCouncil(4, 9)
	state, shared := c.epoch(c.genesis), ""
	for i := range consensus.MaxDestinations - 3 {
		shared += fmt.Sprintf("host%d:1 ", i)
	}
	next := c.voteOn(state, rules, shared+"a:1 b:1 c:1", shared+"b:1 c:1 d:1", shared+"c:1 d:1 a:1", shared+"d:1 a:1 b:1")
	if got := next.Latest().Destinations; len(got) != 0 {
		t.Errorf("%d are allowed", len(got))
	}
}
