package authority

import (
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/authority/survey"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
)

// MaxWitnesses is how many a charter may name, so that a vote has room for them.
const MaxWitnesses = 1024

// nameWitnesses is what operators do about missing witnesses.
const nameWitnesses = "name relays that you trust, with two thirds of the capacity, by `lanternpost authority witness KEY...`, and restart each authority with that charter"

// LacksWitnesses reports whether the charter must name witnesses before it can found a network.
func (r Rules) LacksWitnesses() bool {
	return len(r.Witnesses) == 0 && (!r.PrivateNetwork || !r.TestNetwork)
}

// noWitnesses says so, and what to do.
func (r Rules) noWitnesses() string {
	if r.PrivateNetwork {
		return "the charter names no witnesses, so it founds no network; " + nameWitnesses + ", or for a test set test_network (--test-network)"
	}
	return "the charter names no witnesses, so it can neither found a network nor carry one on; " + nameWitnesses
}

// admit returns why this authority will not vouch for a relay, or nil. Without witnesses
// nothing bounds a cheat, so only the hosts of the operators' own network may join.
func (c Charter) admit(d directory.Descriptor) error {
	if len(c.Witnesses) == 0 && c.PrivateNetwork && network.Public(d.Addr.Addr()) {
		return errors.New("this private network lists no public addresses until its authorities name witnesses")
	}
	return c.terms().Admit(d)
}

// checkWitnesses refuses witnesses that have under half of the listed capacity: as in a founding, they must have room for all the other relays'
// padding. But it takes any that are no weaker than those in force, or an outage of witnesses would keep the authorities from restarting.
func (r Rules) checkWitnesses(state *ledger.State) error {
	doc := state.Latest()
	if doc == nil {
		return nil
	}
	var named, inForce, all uint64
	for _, line := range doc.Relays {
		capacity := uint64(line.CapacityKbit)
		all += capacity
		named += capacity * uint64(count(slices.Contains(r.Witnesses, line.ID)))
		inForce += capacity * uint64(count(slices.Contains(state.Terms.Witnesses, line.ID)))
	}
	if len(r.Witnesses) == 0 { // which suits only a network that no stranger can join
		if r.PrivateNetwork && !slices.ContainsFunc(doc.Relays, func(line consensus.Relay) bool { return network.Public(line.Addr.Addr()) }) {
			return nil
		}
	} else if 2*named >= all || len(state.Terms.Witnesses) > 0 && named >= inForce {
		return nil
	}
	return fmt.Errorf("the charter's witnesses have %d%% of the listed capacity, and need half to bound a cheat; %s", 100*named/max(all, 1), nameWitnesses)
}

// absentWitness returns why the witnesses cannot hold a founding's drills yet, and what to do, or nil.
// Without them, whoever brought the most identities or the largest claims would take the weight.
func (s *surveyor) absentWitness() error {
	if s.charter.LacksWitnesses() {
		return errors.New(s.charter.noWitnesses())
	}
	reached := map[keys.ID]bool{}
	for _, c := range s.registry.reachable() {
		reached[c.ID] = true
	}
	if i := slices.IndexFunc(s.charter.Witnesses, func(id keys.ID) bool { return !reached[id] }); i >= 0 {
		return fmt.Errorf("witness %s has not been reached; start it, or take it out of the charter", s.charter.Witnesses[i])
	}
	return nil
}

// witnessProblem returns why the witnesses keep the network from being founded, and what to do, or nil. The caller holds s.mu.
func (s *surveyor) witnessProblem(plan *survey.Survey) error {
	if s.doc != nil || s.driller == nil {
		return nil
	}
	if err := s.absentWitness(); err != nil || !plan.Outgrown {
		return err
	}
	return errors.New("the witnesses are too few to measure the other relays in full; " + nameWitnesses)
}

// unwitnessed returns witnessProblem as text.
func (s *surveyor) unwitnessed() (cause string) {
	s.with(func(plan *survey.Survey) { cause = text(s.witnessProblem(plan)) })
	return cause
}
