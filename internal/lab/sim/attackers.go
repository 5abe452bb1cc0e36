package sim

import (
	"math/rand/v2"
	"slices"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/lab/sim/spec"
)

// addAttackers starts the hostile relays that join in this epoch. Half are
// entries and half exits, each in a subnet of its own and in no family.
func (w *world) addAttackers() {
	for index, a := range w.spec.Attackers {
		if a.Joins != w.epoch {
			continue
		}
		for number := range a.Links {
			l := w.newLink(float64(a.Capacity))
			if a.Kind == spec.ProbeOnly {
				l.forUsers = a.Factor
			}
			for identity := range a.Identities {
				enters := (number+identity)%2 == 0
				r := w.add(l, enters, !enters)
				r.attacker = index
				switch {
				case a.Kind == spec.Boast || a.Kind == spec.Rent || a.Kind == spec.Authorities:
					r.Bandwidth = int64(l.capacity * a.Factor)
				case a.Disguise:
					r.Bandwidth = int64(l.capacity * (1 - 0.3*w.rng.Float64()))
				}
			}
		}
	}
}

// attack sets what the attackers rent and flood in this epoch.
func (w *world) attack() {
	for _, l := range w.links {
		l.flood = 0
	}
	for index, a := range w.spec.Attackers {
		if w.epoch < a.Joins {
			continue
		}
		switch a.Kind {
		case spec.Rent:
			capacity := float64(a.Capacity)
			if (w.epoch-a.Joins)%a.Every >= a.Every-a.Epochs {
				capacity *= a.Factor
			}
			for _, r := range w.relays {
				if r.attacker == index {
					r.link.capacity = capacity
				}
			}
		case spec.Overload:
			if flooded := w.epoch - a.Joins - a.Waits; flooded >= 0 {
				w.flood(a, uint64(index)<<32|uint64(flooded/a.Epochs))
			}
		}
	}
}

// flood fills the links of honest exits or entries, and moves on to others each round.
func (w *world) flood(a spec.Attacker, round uint64) {
	left := a.Factor * float64(a.Capacity) * float64(a.Links)
	for _, i := range rand.New(rand.NewPCG(round, 0)).Perm(w.spec.Population.Relays) {
		if r := w.relays[i]; floods(a, r) && w.up(r) && r.link.capacity <= left {
			r.link.flood, r.changed = r.link.capacity, true
			left -= r.link.capacity
		}
	}
}

// floods reports whether a relay is on the attacker's target side. One that offers both may be an exit.
func floods(a spec.Attacker, r *relay) bool {
	if a.Entries {
		return r.WillEnter && !r.WillExit
	}
	return r.WillExit
}

// stallOdds is the chance that one end of a circuit stalls it, for not having an
// accomplice at the other.
func (w *world) stallOdds(entryIndex, exitIndex int32) (odds float64) {
	if len(w.spec.Attackers) == 0 {
		return 0
	}
	entry, exit := w.relays[entryIndex], w.relays[exitIndex]
	for _, end := range []*relay{entry, exit} {
		if end.attacker != honest && entry.attacker != exit.attacker {
			if a := &w.spec.Attackers[end.attacker]; a.Kind == spec.Stall {
				odds = max(odds, a.Factor)
			}
		}
	}
	return odds
}

// lie turns a vote into the one that helps hostile relays most, if an attacker
// holds authorities.
func (w *world) lie(reports []weights.Report, epoch uint64) {
	if !slices.ContainsFunc(w.spec.Attackers, func(a spec.Attacker) bool { return a.Kind == spec.Authorities && w.epoch >= a.Joins }) {
		return
	}
	for i := range reports {
		r := &reports[i]
		*r = weights.Report{ID: r.ID, CapacityKbit: 1, ServedEpoch: epoch}
		if w.relays[indexOf(r.ID)].attacker != honest {
			r.CapacityKbit, r.Served = 1<<32-1, 1000
		}
	}
}
