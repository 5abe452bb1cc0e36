package path

import (
	"cmp"
	"slices"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const (
	// TermLife is the mean time for which a draw serves new circuits.
	TermLife = 10 * time.Minute
	// A destination that is down costs a redraw at most this often.
	destinationGap = 4 * time.Second
	// An exit that was gone is tried again at most this often.
	absenceGap = 15 * time.Second
	// Attempts that are further apart than this are not one wait.
	attemptGap = 2 * time.Minute
	maxAvoided = 16
)

// Evidence is what is known of why a path failed.
type Evidence uint8

const (
	// Unexplained failures may be the entry's doing, so they count against it.
	Unexplained Evidence = iota
	// Destination means that the exit was reached, and the destination was not.
	Destination
	// Witnessed means that the exit is gone, by its own word or that of two middles that are no standbys.
	Witnessed
)

// Term is one draw in use: a path, and the standbys behind each of its relays. It is
// the whole policy for leaving a path, and docs/failover.md gives the reasons.
//
// Its life begins when its exit first answers or is given up. An entry that only
// stalls therefore never gets another draw.
type Term struct {
	Seed Seed

	waitingSince, attemptedAt time.Time
	ends                      time.Time // zero until it is tried
	life                      time.Duration
	// stake is how many terms' messages a redraw would move.
	stake Score

	credited, charged []keys.ID // exits
	exits, middles    []keys.ID // given up, oldest first
	gone              []keys.ID // those of the exits that had witnesses
	failing           *failure  // of the present exit, until a redraw is allowed
	home              keys.ID   // the first exit that could not reach the destination
	movedAt           time.Time

	exitStandbyUsed, deliveryStandbyUsed bool
	middleStandbyUsed                    [MaxLegs]bool
}

type failure struct {
	exit     keys.ID
	evidence Evidence
}

// NewTerm returns a term that has not been tried. Its life depends on the seed.
func NewTerm(seed Seed) *Term {
	const spread = TermLife * 2 / 5
	extra := time.Duration(seed.ranking().hash(keys.ID{}, termLength) % uint64(spread))
	return &Term{Seed: seed, life: TermLife - spread/2 + extra, stake: 1}
}

// Tried reports whether the term's life has begun.
func (t *Term) Tried() bool { return !t.ends.IsZero() }

// Over reports whether new circuits need another term. A clock that is set back ends it too.
func (t *Term) Over(now time.Time) bool {
	return t.Tried() && (now.After(t.ends) || now.Before(t.ends.Add(-t.life-time.Minute)))
}

// Begin starts the term's life, if it has not begun.
func (t *Term) Begin(now time.Time) {
	if t.Tried() {
		return
	}
	t.ends = now.Add(t.life)
	if now.Sub(t.attemptedAt) < attemptGap {
		t.stake += Score(max(now.Sub(t.waitingSince), 0) / TermLife)
	}
}

// Excuse says that the wait so far was not the entry's doing.
func (t *Term) Excuse(now time.Time) { t.waitingSince = now }

// Path returns the path for a new circuit, under the consensus in force.
func (t *Term) Path(doc *consensus.Document, entry consensus.Relay, now time.Time, redraws *Budget) (Path, error) {
	if now.Sub(t.attemptedAt) > attemptGap {
		t.waitingSince = now
	}
	t.attemptedAt = now
	if t.failing != nil {
		t.move(now, redraws)
	}
	// In a small network every candidate may have failed. Those that did so first are tried again.
	for exits := t.exits; ; exits = exits[1:] {
		p, err := t.pathAvoiding(doc, entry, exits)
		if err == nil || len(exits) == 0 {
			return p, err
		}
	}
}

// pathAvoiding also avoids the middles that have failed, unless that would cost a leg.
func (t *Term) pathAvoiding(doc *consensus.Document, entry consensus.Relay, exits []keys.ID) (Path, error) {
	first, err := t.Seed.Path(doc, entry, exits...)
	if err != nil || len(t.middles) == 0 {
		return first, err
	}
	p, _ := t.Seed.Path(doc, entry, slices.Concat(exits, t.middles)...)
	if len(p.Legs) < MaxLegs {
		return first, nil
	}
	for i, leg := range p.Legs {
		p.Legs[i].Standby = !slices.ContainsFunc(first.Legs, func(l Leg) bool { return l.Middle.ID == leg.Middle.ID })
	}
	return p, nil
}

// move leaves the failing exit for the next, or else for the first that could not reach the
// destination. When that is only down, its users so stay spread over the exits by weight.
func (t *Term) move(now time.Time, redraws *Budget) {
	failed := *t.failing
	switch {
	case failed.evidence == Destination:
		t.home = cmp.Or(t.home, failed.exit)
	case failed.exit == t.home:
		t.home = keys.ID{}
	}
	if failed.evidence == Witnessed {
		t.gone = avoiding(t.gone, failed.exit)
	}
	switch {
	case t.mayMove(now, redraws):
		t.exits, t.failing, t.movedAt = avoiding(t.exits, failed.exit), nil, now
	case failed.evidence == Destination && failed.exit != t.home:
		others := slices.DeleteFunc(t.exits, func(exit keys.ID) bool { return exit == t.home })
		t.exits, t.failing = avoiding(others, failed.exit), nil
	}
}

// Reached notes that an exit has connected to the destination after all.
func (t *Term) Reached(exit keys.ID) {
	if t.failing != nil && *t.failing == (failure{exit, Destination}) {
		t.failing = nil
	}
	if exit == t.home {
		t.home = keys.ID{}
	}
}

// Overloaded notes that a standby has refused for load. The exits that were gone may be
// back by now, and trying them again is no new draw.
func (t *Term) Overloaded(now time.Time) {
	if len(t.gone) > 0 && now.Sub(t.movedAt).Abs() > absenceGap {
		t.exits = slices.DeleteFunc(t.exits, func(exit keys.ID) bool { return slices.Contains(t.gone, exit) })
		t.gone = nil
	}
}

// Retries reports whether an exit is being asked again for a destination that it could not reach.
func (t *Term) Retries(exit keys.ID) bool { return exit == t.home }

func (t *Term) mayMove(now time.Time, redraws *Budget) bool {
	switch {
	case t.failing.evidence == Witnessed:
		return true
	case !t.exitStandbyUsed:
		t.exitStandbyUsed = true
		return true
	case t.failing.evidence == Destination && now.Sub(t.movedAt).Abs() < destinationGap:
		return false
	}
	return redraws.Spend(now)
}

// Worked notes that an exit has taken a circuit through the entry that has this score.
func (t *Term) Worked(exit keys.ID, now time.Time, score *Score) {
	t.Begin(now)
	if !slices.Contains(t.credited, exit) && !slices.Contains(t.charged, exit) {
		t.credited = avoiding(t.credited, exit)
		score.Add(-1)
	}
}

// Failed gives up an exit, as soon as a redraw is allowed.
func (t *Term) Failed(exit keys.ID, evidence Evidence, now time.Time, score *Score) {
	t.Begin(now)
	if evidence == Unexplained {
		t.Charge(exit, score)
	}
	if last := len(t.exits) - 1; last < 0 || t.exits[last] != exit {
		t.failing = &failure{exit, evidence}
	}
}

// Charge counts a draw against an entry, once.
func (t *Term) Charge(exit keys.ID, score *Score) {
	if slices.Contains(t.charged, exit) {
		return
	}
	t.charged = avoiding(t.charged, exit)
	if slices.Contains(t.credited, exit) {
		score.Add(1)
	}
	score.Add(failureCost * t.stake)
}

// LegFault is why a middle is to be replaced.
type LegFault uint8

const (
	// Unreached is a middle that the entry cannot reach, or that is leaving.
	Unreached LegFault = iota
	// Undelivering is a middle that answers and carries nothing. The exit can feign that.
	Undelivering
	// Stranding is an Unreached middle of a circuit that has one leg at most.
	Stranding
	// Ineligible is a middle that the consensus in force does not offer, or not with this entry.
	Ineligible
)

// ReplaceMiddle returns the standby for one of p's middles, if the term allows that.
// One replacement serves all the circuits that had that middle.
func (t *Term) ReplaceMiddle(doc *consensus.Document, p Path, slot int, fault LegFault, now time.Time, redraws *Budget) (consensus.Relay, bool) {
	old := p.Legs[slot].Middle.ID
	next, err := t.Seed.Middle(doc, p, slot, slices.Concat(t.exits, t.middles)...)
	switch {
	case err != nil:
		return next, false
	case fault == Ineligible || slices.Contains(t.middles, old):
		return next, true
	case fault == Undelivering && !t.deliveryStandbyUsed:
		t.deliveryStandbyUsed = true
	case fault != Undelivering && !t.middleStandbyUsed[slot]:
		t.middleStandbyUsed[slot] = true
	case fault != Stranding || !redraws.Spend(now):
		return next, false
	}
	t.middles = avoiding(t.middles, old)
	return next, true
}

// avoiding makes id the newest of a bounded list.
func avoiding(ids []keys.ID, id keys.ID) []keys.ID {
	ids = slices.DeleteFunc(ids, func(other keys.ID) bool { return other == id })
	return append(ids[max(len(ids)-maxAvoided+1, 0):], id)
}
