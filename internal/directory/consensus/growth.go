package consensus

import (
	"errors"
	"fmt"
	"math/bits"
)

// From one epoch to the next, nothing grows by more than GrowthNum/GrowthDen.
const (
	GrowthNum = 5
	GrowthDen = 4
)

// Ways in which a document can fail to follow its parent.
var (
	ErrBrokenChain = errors.New("consensus does not follow its parent")
	ErrGrowth      = errors.New("consensus breaks the growth limit")
)

// CheckSuccessor checks that child is the next link of the chain, starts a full
// epoch later or more, moves no relay to the other side, and keeps the growth limit.
//
// A document is held to the rules of its own version. Those of version 3 must never
// be tightened, since readers of all ages check the documents of authorities of all ages.
func CheckSuccessor(parent, child *Document) error {
	skips := child.Epoch > parent.Epoch && parent.Features&SkippedEpochs != 0
	if child.Epoch != parent.Epoch+1 && !skips || child.Parent != parent.Hash() {
		return fmt.Errorf("%w: epoch %d is not the child of epoch %d", ErrBrokenChain, child.Epoch, parent.Epoch)
	}
	if child.oldVersion != 0 && parent.oldVersion == 0 {
		return fmt.Errorf("%w: epoch %d is of an older version than its parent", ErrBrokenChain, child.Epoch)
	}
	if child.Start.Before(parent.Start.Add(parent.Length)) {
		return fmt.Errorf("%w: epoch %d starts early", ErrBrokenChain, child.Epoch)
	}
	for i := range child.Relays {
		now := &child.Relays[i]
		if old := parent.Lookup(now.ID); old != nil && old.Side != now.Side && min(old.Side, now.Side) != MiddleOnly {
			return fmt.Errorf("%w: relay %v changed sides", ErrBrokenChain, now.ID)
		}
	}
	check := CheckGrowth
	if child.oldVersion != 0 {
		check = checkWeights
	}
	for _, position := range []Side{Entry, MiddleOnly, Exit} {
		if err := check(Steps(parent, child.Relays, position)); err != nil {
			return fmt.Errorf("%v position: %w", position, err)
		}
	}
	return nil
}

// Step is one relay's weight in one position, in two successive epochs. Entries
// and exits are all of tier 0.
type Step struct {
	Old, New         uint32
	OldTier, NewTier uint8
	Left             bool // it is no longer listed, or no longer offers the position
}

// Stays reports whether the relay is usable in both epochs.
func (s Step) Stays() bool { return s.Old > 0 && s.New > 0 }

// Remains reports whether the relay had weight and could have it again.
func (s Step) Remains() bool { return s.Old > 0 && !s.Left }

// Steps returns a step for each of relays, which are by ascending ID, and then one
// for each relay that only parent lists.
func Steps(parent *Document, relays []Relay, position Side) []Step {
	steps, listed := make([]Step, len(relays)), make([]bool, len(parent.Relays))
	tier := func(r *Relay) uint8 {
		if position != MiddleOnly {
			return 0
		}
		return r.Tier
	}
	for i := range relays {
		r := &relays[i]
		steps[i] = Step{New: r.Weight(position), NewTier: tier(r), Left: position != MiddleOnly && r.Side != position}
		if at := parent.Index(r.ID); at >= 0 {
			old := &parent.Relays[at]
			steps[i].Old, steps[i].OldTier, listed[at] = old.Weight(position), tier(old), true
		}
	}
	for i := range parent.Relays {
		if old := &parent.Relays[i]; !listed[i] {
			steps = append(steps, Step{Old: old.Weight(position), OldTier: tier(old), Left: true})
		}
	}
	return steps
}

// Totals are sums of weight in one position, by tier.
type Totals [MaxTiers]uint64

// Sum adds up the tiers.
func (t Totals) Sum() uint64 { return t[0] + t[1] + t[2] + t[3] }

func (t Totals) tiersInUse() (n uint64) {
	for _, total := range t {
		n += min(total, 1)
	}
	return n
}

// Growth sums up a position's steps.
type Growth struct {
	Old       Totals // the parent's
	Remaining Totals // Old, without the relays that left
	New       Totals // of the relays that stay
	Arrivals  Totals // of those that had no weight

	lastingTiers uint64 // the parent's tiers from which a relay stays
}

// GrowthOf sums up steps.
func GrowthOf(steps []Step) (g Growth) {
	var staying Totals
	for _, s := range steps {
		g.Old[s.OldTier] += uint64(s.Old)
		if s.Remains() {
			g.Remaining[s.OldTier] += uint64(s.Old)
		}
		if s.Stays() {
			g.New[s.NewTier] += uint64(s.New)
			staying[s.OldTier]++
		} else {
			g.Arrivals[s.NewTier] += uint64(s.New)
		}
	}
	g.lastingTiers = staying.tiersInUse()
	return g
}

// Limit returns the most weight that a staying relay may have. It bounds three
// things: the weight, its share of the position, and the odds of being drawn for a
// leg, which takes each tier in use equally often. Shares add up to 1, so departures
// can force the last two past the limit. They may then grow by that much, and no more.
func (g *Growth) Limit(s Step) uint32 {
	old := uint64(s.Old)
	within := func(before, remaining, now uint64) uint64 {
		return max(MulDiv(old*GrowthNum, now, GrowthDen*before), MulDiv(old, now, remaining))
	}
	return uint32(min(
		old*GrowthNum/GrowthDen,
		within(g.Old.Sum(), g.Remaining.Sum(), g.New.Sum()),
		within(g.Old[s.OldTier]*g.lastingTiers, g.Remaining[s.OldTier]*g.lastingTiers, g.New[s.NewTier]*g.New.tiersInUse()),
	))
}

const unlimited = MaxRelays * MaxWeight

// ArrivalLimit returns the most weight that may arrive in the position. Where every
// relay has left, there is nothing to compare with, and no limit.
func (g *Growth) ArrivalLimit() uint64 {
	if g.Remaining.Sum() == 0 {
		return unlimited
	}
	return g.New.Sum() * (GrowthNum - GrowthDen) / GrowthDen
}

// TierArrivalLimit returns the most weight that may arrive in one tier.
func (g *Growth) TierArrivalLimit(tier int) uint64 {
	if g.New[tier] == 0 {
		return unlimited
	}
	return g.New[tier] * (GrowthNum - GrowthDen) / GrowthDen
}

// CheckGrowth checks one position against the growth limit.
func CheckGrowth(steps []Step) error {
	g := GrowthOf(steps)
	for _, s := range steps {
		if s.Stays() && s.New > g.Limit(s) {
			return fmt.Errorf("%w: a weight of %d became %d, where %d is the most", ErrGrowth, s.Old, s.New, g.Limit(s))
		}
	}
	tooMany := g.Arrivals.Sum() > g.ArrivalLimit()
	for tier, arrivals := range g.Arrivals {
		tooMany = tooMany || arrivals > g.TierArrivalLimit(tier)
	}
	if tooMany {
		return fmt.Errorf("%w: new and returning relays have too much weight", ErrGrowth)
	}
	return nil
}

// checkWeights is the part of the growth limit that every release has kept.
func checkWeights(steps []Step) error {
	for _, s := range steps {
		if s.Stays() && uint64(s.New) > uint64(s.Old)*GrowthNum/GrowthDen {
			return fmt.Errorf("%w: a weight of %d became %d", ErrGrowth, s.Old, s.New)
		}
	}
	return nil
}

// MulDiv returns a*b/c, rounded down, or the largest uint64 if that overflows or c is 0.
func MulDiv(a, b, c uint64) uint64 {
	high, low := bits.Mul64(a, b)
	if high >= c {
		return 1<<64 - 1
	}
	quotient, _ := bits.Div64(high, low, c)
	return quotient
}
