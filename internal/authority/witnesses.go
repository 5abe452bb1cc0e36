package authority

import (
	"errors"
	"fmt"

	"lanternpost/internal/authority/survey"
)

// nameWitnesses is what operators do about missing witnesses.
const nameWitnesses = "name relays that you trust, with two thirds of the capacity, by `lanternpost authority witness KEY...`, and restart each authority with that charter"

// LacksWitnesses reports whether the charter must name witnesses before it can found a network.
// A private network need not: its relays are its founders' own, so all stand in.
func (r Rules) LacksWitnesses() bool { return len(r.Witnesses) == 0 && !r.PrivateNetwork }

// needsWitnesses reports whether the founding is still to come, and depends on named witnesses. The caller holds s.mu.
func (s *surveyor) needsWitnesses() bool {
	return s.doc == nil && s.driller != nil && (len(s.charter.Witnesses) > 0 || s.charter.LacksWitnesses())
}

// witnessProblem returns why the witnesses keep the network from being founded, and what to do, or nil.
func (s *surveyor) witnessProblem(plan *survey.Survey) error {
	if !s.needsWitnesses() {
		return nil
	}
	switch err := plan.CheckWitnesses(s.charter.Witnesses); {
	case s.charter.LacksWitnesses():
		return fmt.Errorf("%w; %s", err, nameWitnesses)
	case err != nil:
		return fmt.Errorf("%w; start it, or take it out of the charter", err)
	case plan.Outgrown():
		return errors.New("the witnesses are too few to measure the other relays in full; " + nameWitnesses)
	}
	return nil
}

// unwitnessed returns witnessProblem as text.
func (s *surveyor) unwitnessed() (cause string) {
	s.with(func(plan *survey.Survey) { cause = text(s.witnessProblem(plan)) })
	return cause
}
