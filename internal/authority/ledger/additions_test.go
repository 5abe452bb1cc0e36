package ledger

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"lanternpost/internal/base/fields"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

const novelty consensus.Features = 1 << 30

// upgradeRelays has the first so many relays publish a feature and two additions, and the rest none.
func (c *council) upgradeRelays(count int, revision uint64) {
	for i, relay := range c.relays {
		d := testkit.Must(directory.ParseDescriptor(descriptor(relay, i, revision)))
		if i < count {
			d.Features, d.Additions = novelty, d.Additions.With(1, "public").With(2, "private")
		}
		c.honest.Descriptors[i] = d.Sign(relay)
	}
}

// mixedEpoch returns the state after an epoch in which so many members run a later program.
func (c *council) mixedEpoch(s *State, later int) *State {
	ballots, vote := c.ballots(s), c.honest
	vote.Abilities = Abilities{Rules: rules, Features: novelty, RelayTags: []uint8{1}, Published: fields.List("").With(5, "all"), Additions: "?"}
	for i := range later {
		ballots[i] = s.Vote(c.members[i], vote)
	}
	s = testkit.Must(s.Next(Bundle(ballots)))
	ballots = c.ballots(s)
	ballots[0] = s.seal(c.members[0], append(slices.Clone(ballots[0][33:len(ballots[0])-64]), "an addition"...))
	return testkit.Must(s.Next(Bundle(ballots)))
}

// This program knows none of the additions, and must make the document that a later one would.
func TestAFeatureNeedsAQuorumOfAuthoritiesAndMostOfEveryPosition(t *testing.T) {
	c := newCouncil(4, 30)
	state := c.step(c.step(c.genesis))
	for i, step := range []struct {
		relays, authorities int
		on                  bool
	}{{30, 2, false}, {21, 4, false}, {27, 3, true}, {21, 2, true}, {12, 4, false}, {30, 4, true}, {30, 1, false}} {
		c.upgradeRelays(step.relays, uint64(3+i))
		state = c.mixedEpoch(state, step.authorities)
		doc := testkit.Must(consensus.Decode(state.Latest().Encode()))
		var ofDocument, ofRelay fields.List
		if step.authorities >= 3 {
			ofDocument, ofRelay = ofDocument.With(5, "all"), ofRelay.With(1, "public")
		}
		line := doc.Lookup(c.relays[0].ID())
		if (doc.Features == novelty) != step.on || doc.Additions != ofDocument || line.Additions != ofRelay || line.Features != novelty {
			t.Errorf("%+v gave features %x and %q, and a relay with %x and %q", step, doc.Features, doc.Additions, line.Features, line.Additions)
		}
	}
}

func TestLaterRulesStopAnAuthorityOnlyOnceAQuorumHasThem(t *testing.T) {
	c := newCouncil(4, 9)
	ballots, later := c.ballots(c.genesis), c.honest
	for i := range 3 {
		later.Rules = rules + 1 + uint32(i)
		ballots[i] = c.genesis.Vote(c.members[i], later)
		if _, err := c.genesis.Next(Bundle(ballots)); errors.Is(err, ErrLaterRules) != (i == 2) {
			t.Errorf("%d votes gave %v", i+1, err)
		}
	}
}

// Until then this program must make the document that the earlier rules do, which name witnesses only for drills.
func TestExitsLeaveHeadroomOnlyOnceAQuorumHasTheRules(t *testing.T) {
	c := newCouncil(4, 90)
	for i := range c.honest.Reports {
		c.honest.Reports[i].CapacityKbit = uint32(30_000 + 5000*i)
	}
	witness, marked := c.relays[88].ID(), false
	c.honest.Rules = headroomRules - 1
	weight := func(ballots [][]byte) uint32 {
		line := testkit.Must(c.genesis.Next(Bundle(ballots))).unsigned.Lookup(witness)
		marked = line.IsWitness()
		return line.EndWeight
	}
	unnamed := weight(c.ballots(c.genesis))
	for _, relay := range c.relays[60:] {
		c.honest.Terms.Witnesses = append(c.honest.Terms.Witnesses, relay.ID())
	}
	ballots, upgraded := c.ballots(c.genesis), c.honest
	upgraded.Abilities = OwnAbilities()
	for i := range 4 {
		ballots[i] = c.genesis.Vote(c.members[i], upgraded)
		if got := weight(ballots); got < unnamed || (got > unnamed) != (i+1 >= 3) || marked != (i+1 >= 3) {
			t.Errorf("with %d upgraded, a witness has %d against %d (marked: %v)", i+1, got, unnamed, marked)
		}
	}
}

func TestTermsKeepWhatALaterProgramAdded(t *testing.T) {
	c := newCouncil(4, 9)
	known, later := []byte(`"PrivateNetwork":false`), []byte(`"LaterSetting":1234567`)
	var ballots [][]byte
	for i, ballot := range c.ballots(c.genesis) {
		ballots = append(ballots, c.genesis.seal(c.members[i], bytes.Replace(ballot[33:len(ballot)-64], known, later, 1)))
	}
	state := testkit.Must(Decode(testkit.Must(c.genesis.Next(Bundle(ballots))).Encode()))
	if !bytes.Contains(state.Encode(), later) {
		t.Error("this program's state would differ from a later one's")
	}
}

func TestTheOutgoingAuthoritiesSignEachHandover(t *testing.T) {
	c := newCouncil(4, 9)
	founders := consensus.RosterOf(0, authoritiesOf(c.honest.Terms.Members))
	state := c.step(c.step(c.genesis))
	for seat := range 8 {
		successor := keys.Generate()
		c.honest.Terms.Members[seat%4] = successor.ID()
		c.honest.Authorities = []consensus.Authority{{ID: successor.ID(), Address: "new:1"}}
		state = testkit.Must(Decode(c.step(state).Encode()))
		if _, err := state.Check(state.Sign(successor)); err == nil {
			t.Fatal("the successor's signature counts before the handover")
		}
		state = testkit.Must(Decode(c.step(state).Encode()))
		c.members[seat%4] = successor
		state = c.step(c.step(state))
		newest := state.Published[1]
		roster := newest.Document.Roster(founders)
		if err := newest.Document.Verify(newest.Header, founders); err != nil || roster.Lookup(successor.ID()).Address != "new:1" {
			t.Fatalf("after %d replacements the roster is %v: %v", seat+1, roster, err)
		}
	}
	if handovers := len(c.step(c.step(state)).Latest().Handovers); handovers != 9 {
		t.Errorf("%d handovers, for a founding and eight changes", handovers)
	}
}

// After an upgrade, votes of an earlier release are cast again. Its signatures of what it made of them cannot be.
func TestSignaturesThatAnEarlierReleaseLeftUndecidedAreNamed(t *testing.T) {
	c := newCouncil(4, 9)
	if _, err := c.genesis.Next(Bundle(c.ballots(c.step(c.genesis)))); !errors.Is(err, ErrOldSignatures) {
		t.Errorf("got %v", err)
	}
}
