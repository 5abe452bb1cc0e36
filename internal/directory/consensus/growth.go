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
func CheckSuccessor(parent, child *Document) error {
	if child.Epoch != parent.Epoch+1 || child.Parent != parent.Hash() {
		return fmt.Errorf("%w: epoch %d is not the child of epoch %d", ErrBrokenChain, child.Epoch, parent.Epoch)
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
	for _, position := range []Side{Entry, MiddleOnly, Exit} {
		if err := CheckGrowth(Steps(parent, child.Relays, position)); err != nil {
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
}

// Stays reports whether the relay is usable in both epochs.
func (s Step) Stays() bool { return s.Old > 0 && s.New > 0 }

// Steps returns a step for each of relays. A nil parent gives no old weights.
func Steps(parent *Document, relays []Relay, position Side) []Step {
	steps := make([]Step, len(relays))
	for i := range relays {
		s := Step{New: relays[i].Weight(position), NewTier: relays[i].Tier}
		if parent != nil {
			if old := parent.Lookup(relays[i].ID); old != nil {
				s.Old, s.OldTier = old.Weight(position), old.Tier
			}
		}
		if position != MiddleOnly {
			s.OldTier, s.NewTier = 0, 0
		}
		steps[i] = s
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
	Old, New Totals // of the relays that stay
	Arrivals Totals // of those that had no weight
}

// GrowthOf sums up steps.
func GrowthOf(steps []Step) (g Growth) {
	for _, s := range steps {
		if s.Stays() {
			g.Old[s.OldTier] += uint64(s.Old)
			g.New[s.NewTier] += uint64(s.New)
		} else {
			g.Arrivals[s.NewTier] += uint64(s.New)
		}
	}
	return g
}

// Limit returns the most weight that a staying relay may have. It bounds three
// things: the weight, its share of the position, and the odds of being drawn for
// a leg, which takes each tier in use equally often.
func (g *Growth) Limit(s Step) uint32 {
	grown := uint64(s.Old) * GrowthNum
	return uint32(min(
		grown/GrowthDen,
		MulDiv(grown, g.New.Sum(), GrowthDen*g.Old.Sum()),
		MulDiv(grown, g.New[s.NewTier]*g.New.tiersInUse(), GrowthDen*g.Old[s.OldTier]*g.Old.tiersInUse()),
	))
}

// ArrivalLimit returns the most weight that may arrive beside this much staying
// weight. Where none stays, there is nothing to compare with, and no limit.
func ArrivalLimit(staying uint64) uint64 {
	if staying == 0 {
		return MaxRelays * MaxWeight
	}
	return staying * (GrowthNum - GrowthDen) / GrowthDen
}

// CheckGrowth checks one position against the growth limit.
func CheckGrowth(steps []Step) error {
	g := GrowthOf(steps)
	for _, s := range steps {
		if s.Stays() && s.New > g.Limit(s) {
			return fmt.Errorf("%w: a weight of %d became %d, where %d is the most", ErrGrowth, s.Old, s.New, g.Limit(s))
		}
	}
	tooMany := g.Arrivals.Sum() > ArrivalLimit(g.New.Sum())
	for tier, arrivals := range g.Arrivals {
		tooMany = tooMany || arrivals > ArrivalLimit(g.New[tier])
	}
	if tooMany {
		return fmt.Errorf("%w: new and returning relays have too much weight", ErrGrowth)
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
