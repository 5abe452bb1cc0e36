//go:build knownbugs

package ledger

import (
	"slices"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/lab/testkit"
)

// All four allow the destination, and two of them have restarted with a new witness.
func TestKnownBugAllowWaitsForTheCharter(t *testing.T) {
	c := newCouncil(4, 9)
	state := c.epoch(c.genesis)
	c.honest.Terms.Destinations = []string{"new.example:443"}
	ballots, restarted := c.ballots(state), c.honest
	restarted.Terms.Witnesses = []keys.ID{c.relays[0].ID()}
	for i := range 2 {
		ballots[i] = state.Vote(c.members[i], restarted)
	}
	if got := testkit.Must(state.Next(Bundle(ballots))).Terms.Destinations; !slices.Equal(got, c.honest.Terms.Destinations) {
		t.Errorf("the network allows %v", got)
	}
}
