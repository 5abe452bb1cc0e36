package ledger

import (
	"bytes"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// epochOf returns the state after these votes and their signatures, as an authority that restarts has it.
func (c *council) epochOf(s *State, votes ...[]byte) *State {
	return testkit.Must(Decode(c.step(testkit.Must(s.Next(Bundle(votes)))).Encode()))
}

func (c *council) partOf(s *State, member int) seedPart {
	return s.seedPart(c.members[member], c.honest.Start.UnixMilli())
}

// voteWith returns a member's vote with another part in the seed.
func (c *council) voteWith(s *State, member int, part seedPart) []byte {
	vote, own := s.Vote(c.members[member], c.honest), c.partOf(s, member)
	content := bytes.Replace(vote[33:len(vote)-64], append(own.hash[:], own.secret[:]...), append(part.hash[:], part.secret[:]...), 1)
	return s.seal(c.members[member], content)
}

// It reveals its secret, a false one or another's, early or late, and leaves out an honest vote whenever it proposes.
func TestALiarCanChooseOnlyBetweenTwoSeeds(t *testing.T) {
	const liar = 3
	c := newCouncil(4, 6)
	begun := c.epoch(c.genesis)
	prompt, seeds := c.epoch(begun).Latest().StandInSeed, map[[32]byte]bool{}
	for _, secret := range [][32]byte{{}, {1}, c.partOf(begun, liar).secret, c.partOf(begun, 0).secret} {
		for _, from := range []uint64{0, seedPatience} {
			for leftOut := range liar {
				state := begun
				for state.Latest().StandInSeed == [32]byte{} && state.Latest().Epoch <= seedPatience {
					votes := c.ballots(state)[:liar]
					if epoch := state.Latest().Epoch; epoch%2 == 0 && epoch >= from {
						votes[leftOut] = c.voteWith(state, liar, seedPart{secret: secret})
					}
					state = c.epochOf(state, votes...)
				}
				seed := state.Latest().StandInSeed
				if seeds[seed] = true; seed != prompt && state.Latest().Epoch <= seedPatience {
					t.Fatal("the draw did without a secret before it was overdue")
				}
			}
		}
	}
	if len(seeds) != 2 || !seeds[prompt] || seeds[[32]byte{}] {
		t.Errorf("it had %d seeds to choose from, or stopped the draw", len(seeds))
	}
}

func TestEveryDrawHasFreshSecretsThatNoVoteShowsEarly(t *testing.T) {
	for _, members := range []int{1, 4} {
		c, seeds := newCouncil(members, 9), map[[32]byte]bool{{}: true}
		for range 3 { // the same network is founded again
			c.honest.Start = c.honest.Start.Add(time.Second)
			begun := c.epoch(c.genesis)
			for member := range members {
				if secret := c.partOf(begun, member).secret; bytes.Contains(Bundle(c.ballots(c.genesis)), secret[:]) {
					t.Error("a secret came with its hash")
				}
			}
			seeds[c.epoch(begun).Latest().StandInSeed] = true
		}
		if len(seeds) != 1+3 {
			t.Errorf("%d authorities drew %d seeds", members, len(seeds)-1)
		}
	}
}

func TestADrawThatOnlyLiarsMayKnowBeginsAgain(t *testing.T) {
	c := newCouncil(4, 6)
	state := c.epoch(c.genesis)
	for range seedPatience {
		state = c.epochOf(state, c.ballots(state)[0], c.voteWith(state, 1, seedPart{hash: c.partOf(state, 1).hash}), c.voteWith(state, 2, seedPart{hash: c.partOf(state, 2).hash}))
	}
	if state.Latest().StandInSeed != [32]byte{} || c.epoch(state).Latest().StandInSeed == [32]byte{} {
		t.Error("one secret made a seed, or no new draw began")
	}
}

func TestStandInWeightsAreThoseFromBeforeTheSeedForThirtyDays(t *testing.T) {
	c := newCouncil(4, 15)
	c.honest.Terms.Epoch, c.honest.Quota = 24*time.Hour, 0
	all, absent, late := c.honest.Reports, c.relays[0].ID(), c.relays[12].ID()
	c.honest.Reports = all[:12]
	state := c.epoch(c.genesis)
	before := state.Latest()
	c.honest.Reports = all[1:]
	state = c.epoch(state)
	seed := state.Latest().StandInSeed
	c.honest.Reports = all
	for range 30 {
		state = c.epoch(state)
		doc := state.Latest()
		for _, r := range doc.Relays {
			if old := before.Lookup(r.ID); doc.StandInSeed != seed || r.StandInWeight > 0 != (old != nil && old.Weight(consensus.Entry) > 0) {
				t.Fatalf("epoch %d has another seed, or the wrong entries", doc.Epoch)
			}
		}
		if doc.Lookup(absent).StandInWeight != before.Lookup(absent).EndWeight {
			t.Fatal("an entry that missed an epoch has lost its weight")
		}
	}
	before, doc := state.Latest(), c.epoch(state).Latest()
	if doc.StandInSeed == seed || doc.Lookup(late).StandInWeight != before.Lookup(late).EndWeight || before.Lookup(late).EndWeight == 0 {
		t.Error("the next seed is missing, or leaves out the newcomer")
	}
	if got := testkit.Must(consensus.ApplyDiff(before, consensus.Diff(before, doc))); got.Hash() != doc.Hash() {
		t.Error("a difference loses the seed or its weights")
	}
}

func TestANetworkThatHasDoubledDrawsANewSeed(t *testing.T) {
	c := newCouncil(4, 60)
	all := c.honest.Reports
	c.honest.Reports, c.honest.Quota = all[:9], 0
	state := c.epoch(c.epoch(c.genesis))
	c.honest.Reports = all
	for range 30 {
		state = c.epoch(state)
	}
	pools := state.Latest().Pools()
	if 2*pools.StandIns.Total() < pools.Entries.Total() || state.Latest().Lookup(c.relays[57].ID()).StandInWeight == 0 {
		t.Errorf("stand-ins have %d of the entries' weight of %d", pools.StandIns.Total(), pools.Entries.Total())
	}
}

// The liar holds its secret back, and leaves out an honest vote in every other epoch.
func TestALiarCannotKeepANetworkWithoutASeed(t *testing.T) {
	const liar = 3
	c := newCouncil(4, 6)
	c.honest.Abilities = OwnAbilities()
	state, seeds := c.epoch(c.genesis), map[[32]byte]int{}
	for range 2 * seedPatience {
		votes := c.ballots(state)[:liar]
		if state.Latest().Epoch%2 == 1 {
			votes[0] = c.voteWith(state, liar, seedPart{})
		}
		state = c.epochOf(state, votes...)
		seeds[state.Latest().StandInSeed]++
	}
	if without := seeds[[32]byte{}]; without > 1 || len(seeds) > 1+2 || state.Latest().Pools().StandIns.Total() == 0 {
		t.Errorf("%d epochs had no seed, and there were %d seeds in all", without, len(seeds))
	}
}

func TestOnlyAQuorumOfVotesHastensTheFirstSeed(t *testing.T) {
	c := newCouncil(4, 6)
	c.honest.Abilities = OwnAbilities()
	late := c.epoch(c.genesis)
	votes := c.ballots(late)[:3]
	if c.epochOf(late, votes...).Latest().StandInSeed == [32]byte{} {
		t.Error("a quorum's secrets made no seed")
	}
	c.honest.Rules = hastyRules - 1
	if votes[2] = c.ballots(late)[2]; c.epochOf(late, votes...).Latest().StandInSeed != [32]byte{} {
		t.Error("under a quorum of votes changed the rules")
	}
}
