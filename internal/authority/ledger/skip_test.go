package ledger

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// upgradedCouncil has this program at its authorities, and these features at its relays.
func upgradedCouncil(features consensus.Features) *council {
	c := newCouncil(4, 9)
	c.honest.Abilities = OwnAbilities()
	for i, relay := range c.relays {
		d := testkit.Must(directory.ParseDescriptor(c.honest.Descriptors[i]))
		d.Features = features
		c.honest.Descriptors[i] = d.Sign(relay)
	}
	return c
}

func (c *council) epochAt(s *State, start time.Time) *State {
	c.honest.Start = start
	return c.epochOf(s, c.ballots(s)...)
}

func TestHistoriesFromOneSnapshotShareNoNumber(t *testing.T) {
	c := upgradedCouncil(consensus.Supported)
	snapshot := c.epoch(c.epoch(c.genesis))
	rapid.Check(t, func(t *rapid.T) {
		minutes := func(least, most int) time.Duration {
			return time.Duration(rapid.IntRange(least, most).Draw(t, "minutes")) * time.Minute
		}
		now, highest := snapshot.Latest().Start.Add(time.Hour+minutes(0, 300)), snapshot.Latest().Epoch
		for history := range 3 {
			state := c.epochAt(snapshot, now)
			if state.Latest().Epoch <= highest+uint64(min(history, 1)) { // whoever held the number just before would be sent a difference
				t.Fatalf("history %d begins at epoch %d, and %d was signed", history, state.Latest().Epoch, highest)
			}
			now = now.Add(minutes(180, 400))
			for due := state.Latest().Start.Add(time.Hour); due.Add(-directory.Lead(time.Hour) / 2).Before(now); due = due.Add(time.Hour) {
				state = c.epochAt(state, due)
			}
			highest = state.Latest().Epoch
		}
	})
}

func TestNumbersSkipOnlyAfterALongGapAndOnceTheNetworkIsUpgraded(t *testing.T) {
	for name, test := range map[string]struct {
		length, since time.Duration
		relays        consensus.Features
		rules         uint32
		want          uint64
	}{
		"a missed epoch":      {time.Hour, 2 * time.Hour, consensus.Supported, rules, 4},
		"a late one":          {time.Hour, 119 * time.Minute, consensus.Supported, rules, 0},
		"short epochs":        {time.Second, 5 * time.Minute, consensus.Supported, rules, 0},
		"earlier relays":      {time.Hour, 9 * time.Hour, consensus.SealedMarks, rules, 0},
		"earlier authorities": {time.Hour, 9 * time.Hour, consensus.Supported, restartRules - 1, 0},
	} {
		c := upgradedCouncil(test.relays)
		c.honest.Terms.Epoch, c.honest.Rules = test.length, test.rules
		before := c.epoch(c.epoch(c.genesis))
		c.honest.Start = before.Latest().Start.Add(test.since)
		signing := c.step(before)
		after := c.step(signing)
		if got := after.Latest().Epoch - 3; got != test.want || signing.Skipped() != got || after.Skipped() != got || c.epoch(after).Skipped() != 0 {
			t.Errorf("%s: it skips %d numbers, and counts %d and %d", name, got, signing.Skipped(), after.Skipped())
		}
	}
}

func TestADrawOfTheSeedBeginsAgainAfterASkip(t *testing.T) {
	c := upgradedCouncil(consensus.Supported)
	drawing := c.epoch(c.genesis)
	c.honest.Start = founded.Add(seedPatience * time.Hour)
	state := c.epochOf(drawing, c.ballots(drawing)[:3]...)
	if state.Skipped() == 0 || state.Latest().StandInSeed != [32]byte{} {
		t.Fatal("the skip made the draw do without a secret")
	}
	if c.epoch(c.epoch(state)).Latest().StandInSeed == [32]byte{} {
		t.Error("no seed was drawn afterwards")
	}
}
