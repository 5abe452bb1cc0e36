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
	// DestinationGap is how often, at most, a destination that is down costs a redraw.
	DestinationGap = 4 * time.Second
	// An exit that was gone is tried again at most this often.
	absenceGap = 15 * time.Second
	// A slot gets a middle outside the budget at most this often, if its circuit is down to its last leg.
	rescueGap  = 8 * time.Second
	maxAvoided = 16
)

// Evidence is a reason to give up an exit. No entry can produce any of them alone.
type Evidence uint8

const (
	// BothEntries means that the exit has failed through two entries in turn.
	BothEntries Evidence = iota
	// Destination means that the exit has said under its seal that it cannot reach the destination.
	Destination
	// Witnessed means that the exit is gone, by its own word or that of two middles: see Term.Judge.
	Witnessed
)

// Term is one draw in use: a path, and the standbys behind each of its relays. It is
// the whole policy for leaving a path, and docs/failover.md gives the reasons.
type Term struct {
	seed        Seed
	began, ends time.Time

	entries        Past      // that its circuits have used
	exits, middles []keys.ID // given up, oldest first
	left           []keys.ID // middles that have said that they are leaving
	gone           []keys.ID // those of the exits that had witnesses
	suspect        suspicion // of the present exit, which has failed through one entry
	accused        suspicion // of the present exit, which all middles have called silent through one entry
	failing        *failure  // of the present exit, until a redraw is allowed
	home           keys.ID   // the first exit that could not reach the destination
	movedAt        time.Time

	exitStandbyUsed, deliveryStandbyUsed bool
	middleStandbyUsed                    [MaxLegs]bool
	unreached                            [MaxLegs]suspicion // middles that one entry's word could not replace
	rescuedAt                            [MaxLegs]time.Time
}

type suspicion struct{ relay, entry keys.ID }

// confirmedBy reports whether the same relay has now fared no better through another entry, or again through the only one.
func (s suspicion) confirmedBy(relay, entry keys.ID, onlyEntry bool) bool {
	return s.relay == relay && (s.entry != entry || onlyEntry)
}

func (s *suspicion) clear(exit keys.ID) {
	if s.relay == exit {
		*s = suspicion{}
	}
}

type failure struct {
	exit     keys.ID
	evidence Evidence
}

// NewTerm returns a term that begins now. Its length depends on the seed.
func NewTerm(seed Seed, now time.Time) *Term {
	const spread = TermLife * 2 / 5
	extra := time.Duration(seed.ranking().hash(keys.ID{}, termLength) % uint64(spread))
	return &Term{seed: seed, began: now, ends: now.Add(TermLife - spread/2 + extra)}
}

// Over reports whether new traffic needs another term. A clock that is set back ends it too.
func (t *Term) Over(now time.Time) bool {
	return now.After(t.ends) || now.Before(t.began.Add(-time.Minute))
}

// Entered notes an entry that a circuit of the term has used. Such a one knows the user, and so is no middle for the others.
func (t *Term) Entered(entry *consensus.Relay) { t.entries.Add(entry) }

// Path returns the path for a new circuit through entry, under the consensus in force. Where the
// network is large enough, the path suits all of entries, and is the same through each of them.
func (t *Term) Path(doc *consensus.Document, entry consensus.Relay, entries []consensus.Relay, now time.Time, redraws *Budget) (Path, error) {
	if t.failing != nil {
		t.move(now, redraws)
	}
	// In a small network every candidate may have failed. Those that did so first are tried again.
	for exits := t.exits; ; exits = exits[1:] {
		p, err := t.pathAvoiding(doc, entry, entries, exits)
		if err != nil {
			p, err = t.pathAvoiding(doc, entry, nil, exits)
		}
		if err == nil || len(exits) == 0 {
			return p, err
		}
	}
}

func (t *Term) drawing(doc *consensus.Document, entries []consensus.Relay, avoid []keys.ID) drawing {
	d := t.seed.drawing(doc, avoid)
	for i := range entries {
		d.apart = append(d.apart, SeatOf(doc, &entries[i]))
	}
	return d
}

// pathAvoiding also avoids the term's former entries, unless that would leave no middle, and the middles that have left or failed, unless that would cost a leg.
func (t *Term) pathAvoiding(doc *consensus.Document, entry consensus.Relay, entries []consensus.Relay, exits []keys.ID) (Path, error) {
	first, err := t.drawing(doc, entries, exits).path(doc, entry)
	if err != nil {
		return first, err
	}
	redraw := func(avoid []keys.ID, leastLegs int) (Path, bool) {
		d := t.drawing(doc, entries, slices.Concat(exits, avoid))
		d.former = t.entries.seats(doc)
		p, _ := d.path(doc, entry)
		return p, len(p.Legs) >= leastLegs && p.Exit.ID == first.Exit.ID
	}
	if slices.ContainsFunc(first.Legs, func(l Leg) bool { return t.entries.Relates(doc, &l.Middle) }) {
		if p, ok := redraw(nil, 1); ok {
			first = p
		}
	}
	var left []keys.ID
	if len(t.left) > 0 {
		if p, ok := redraw(t.left, MaxLegs); ok {
			first, left = p, t.left
		}
	}
	if len(t.middles) == 0 {
		return first, nil
	}
	p, ok := redraw(slices.Concat(left, t.middles), MaxLegs)
	if !ok {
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
		t.exits, t.failing = avoiding(without(t.exits, t.home), failed.exit), nil
	}
}

func (t *Term) mayMove(now time.Time, redraws *Budget) bool {
	switch {
	case t.failing.evidence == Witnessed:
		return true
	case !t.exitStandbyUsed:
		t.exitStandbyUsed = true
		return true
	case t.failing.evidence == Destination && now.Sub(t.movedAt).Abs() < DestinationGap:
		return false
	}
	return redraws.Spend(now)
}

// GiveUp leaves an exit, as soon as a redraw is allowed.
func (t *Term) GiveUp(exit keys.ID, evidence Evidence) {
	t.suspect, t.accused = suspicion{}, suspicion{}
	if last := len(t.exits) - 1; last < 0 || t.exits[last] != exit {
		t.failing = &failure{exit, evidence}
	}
}

// FailedThrough notes that a circuit to exit has failed, which used no entry but this one. That
// may be the entry's doing, so the exit is given up only when it has failed through another too.
// A user for whom the network has no other entry passes onlyEntry, and then a second failure counts.
func (t *Term) FailedThrough(exit, entry keys.ID, onlyEntry bool) {
	if t.suspect.confirmedBy(exit, entry, onlyEntry) {
		t.GiveUp(exit, BothEntries)
	} else {
		t.suspect = suspicion{exit, entry}
	}
}

// Worked notes that the destination has answered through an exit, which clears it of all suspicion.
func (t *Term) Worked(exit keys.ID) {
	t.suspect.clear(exit)
	t.accused.clear(exit)
	if t.failing != nil && t.failing.exit == exit {
		t.failing = nil
	}
	if exit == t.home {
		t.home = keys.ID{}
	}
}

// Heard notes that an exit which seemed gone has answered. Going back to it is no new draw.
func (t *Term) Heard(exit keys.ID) {
	t.accused.clear(exit)
	if t.failing != nil && *t.failing == (failure{exit, Witnessed}) {
		t.failing = nil
	}
	if slices.Contains(t.gone, exit) {
		t.exits, t.gone = without(t.exits, exit), without(t.gone, exit)
	}
}

// Overloaded notes that a standby has refused for load. The exits that were gone may be back by now.
func (t *Term) Overloaded(now time.Time) {
	for len(t.gone) > 0 && now.Sub(t.movedAt).Abs() > absenceGap {
		t.Heard(t.gone[0])
	}
}

// LegFault is why a middle is to be replaced.
type LegFault uint8

const (
	// Unreached is a middle that the entry cannot reach.
	Unreached LegFault = iota
	// Undelivering is a middle that answers and carries nothing. The exit can feign that.
	Undelivering
	// Stranding is an Unreached middle of a circuit that has one leg at most.
	Stranding
	// Ineligible is a middle that the consensus in force does not offer, or not with this entry.
	Ineligible
	// Leaving is a middle that has said so under its seal, which no other relay can make it do.
	Leaving
	// Severed is a middle that says that it cannot reach the exit, of a circuit that no other leg serves. The exit can bring that about.
	Severed
)

// Forced reports whether another relay may have brought the fault about.
func (f LegFault) Forced() bool { return f != Ineligible && f != Leaving }

// ReplaceMiddle returns the standby for one of p's middles, if the term allows that.
// It is unrelated to the user's entries and to the former ones of p and the term, and serves all the circuits that had that middle.
func (t *Term) ReplaceMiddle(doc *consensus.Document, p Path, entries []consensus.Relay, slot int, fault LegFault, now time.Time, redraws *Budget) (consensus.Relay, bool) {
	old := p.Legs[slot].Middle.ID
	replacement := func(failed []keys.ID) (consensus.Relay, error) {
		d := t.drawing(doc, entries, slices.Concat(t.exits, failed, t.left))
		d.ranking.exit, d.former = p.Exit.ID, slices.Concat(p.FormerEntries, t.entries).seats(doc)
		return d.replacement(doc, p, slot)
	}
	next, err := replacement(t.middles)
	// In a small network every candidate may have failed. Those that did so first are tried again, which is no new draw.
	again := err != nil && fault == Stranding && t.mayRescue(slot, now)
	for failed := t.middles; again && err != nil && len(failed) > 0; {
		failed = failed[1:]
		next, err = replacement(failed)
	}
	switch undelivered := fault == Undelivering || fault == Severed; {
	case err != nil:
		return next, false
	case again || fault == Stranding && t.unreachedBefore(old, p.Entry.ID) && t.mayRescue(slot, now):
		t.rescuedAt[slot], t.middles = now, without(t.middles, next.ID)
	case fault == Ineligible || slices.Contains(t.middles, old):
		return next, true
	case fault == Leaving:
		t.left = avoiding(t.left, old)
		return next, true
	case undelivered && !t.deliveryStandbyUsed:
		t.deliveryStandbyUsed = true
	case !undelivered && !t.middleStandbyUsed[slot]:
		t.middleStandbyUsed[slot] = true
	case fault != Stranding && fault != Severed || !redraws.Spend(now):
		if !undelivered {
			t.unreached[slot] = suspicion{old, p.Entry.ID}
		}
		return next, false
	}
	t.middles = avoiding(t.middles, old)
	return next, true
}

// unreachedBefore reports whether another entry has failed to reach a middle too.
func (t *Term) unreachedBefore(middle, entry keys.ID) bool {
	return slices.ContainsFunc(t.unreached[:], func(s suspicion) bool { return s.confirmedBy(middle, entry, false) })
}

func (t *Term) mayRescue(slot int, now time.Time) bool {
	return now.Sub(t.rescuedAt[slot]).Abs() >= rescueGap
}

// avoiding makes id the newest of a bounded list.
func avoiding(ids []keys.ID, id keys.ID) []keys.ID {
	ids = without(ids, id)
	return append(ids[max(len(ids)-maxAvoided+1, 0):], id)
}

func without(ids []keys.ID, id keys.ID) []keys.ID {
	return slices.DeleteFunc(ids, func(other keys.ID) bool { return other == id })
}
