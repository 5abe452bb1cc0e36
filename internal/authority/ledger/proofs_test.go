package ledger

import (
	"reflect"
	"testing"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/testkit"
)

func TestAccountsOpenWithAQuorumAndStayOpen(t *testing.T) {
	c := newCouncil(4, 9)
	state, opened := c.epoch(c.genesis), false
	for _, upgraded := range []int{0, 1, 2, 3, 0} {
		var ballots [][]byte
		for i := range c.honest.Reports {
			c.honest.Reports[i].ProvedKbit, c.honest.Reports[i].ProvedEpoch = 8000, state.Weights.Epoch
		}
		for i, member := range c.members {
			vote := c.honest
			if vote.Rules = accountRules - 1; i < upgraded {
				vote.Abilities = OwnAbilities()
			}
			ballots = append(ballots, state.Vote(member, vote))
		}
		state = testkit.Must(Decode(c.step(testkit.Must(state.Next(Bundle(ballots)))).Encode()))
		account := state.Weights.Lookup(c.relays[0].ID()).Account
		if opened = opened || upgraded == 3; !opened && account != (weights.Account{}) || opened && account.Since != state.Weights.Epoch {
			t.Errorf("with %d upgraded, an account is %+v in epoch %d", upgraded, account, state.Weights.Epoch)
		}
	}
}

func TestAVoteCarriesItsProofsAndPassesOverOthers(t *testing.T) {
	c := newCouncil(4, 9)
	reportsOf := func(v Vote) []weights.Report {
		return testkit.Must(c.genesis.open(c.genesis.Vote(c.members[0], v))).vote.Reports
	}
	misfit := c.honest
	if misfit.Additions = misfit.Additions.With(tagProofs, "too short for nine"); !reflect.DeepEqual(reportsOf(misfit), c.honest.Reports) {
		t.Errorf("proofs that do not fit gave %+v", reportsOf(misfit))
	}
	for i := range c.honest.Reports {
		c.honest.Reports[i].ProvedKbit, c.honest.Reports[i].ProvedEpoch = uint32(1000*i), 7
	}
	if got := reportsOf(c.honest); !reflect.DeepEqual(got, c.honest.Reports) {
		t.Errorf("got %+v", got)
	}
}
