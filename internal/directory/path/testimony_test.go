package path

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
)

// The hostile entry shows any testimony short of two witnesses. Through the honest one some middle is always unheard, since the exit lives.
func TestNoTestimonyThroughOneEntryGivesUpAnExit(t *testing.T) {
	doc, rng, now := twentyExits(), rand.New(rand.NewPCG(5, 5)), time.Unix(1e9, 0)
	hostile, honest := keys.ID{1}, keys.ID{2}
	for range 200 {
		term := NewTerm(seedFrom(rng), now)
		exit := func() keys.ID {
			p, _ := term.Path(doc, doc.Relays[0], nil, now, new(Budget))
			return p.Exit.ID
		}
		first, unanimous := exit(), Testimony{Legs: MaxLegs, Accusers: 2}
		for range 20 {
			accusers, witnesses := 1+rng.IntN(MaxLegs-1), rng.IntN(2)
			term.Judge(first, hostile, false, Testimony{MaxLegs, accusers, witnesses, rng.IntN(2)})
			term.Judge(first, honest, false, Testimony{MaxLegs, accusers, witnesses, 1})
			if rng.IntN(3) == 0 { // the exit pauses, and then answers
				term.Heard(first)
				term.Judge(first, honest, false, unanimous)
				term.Heard(first)
			}
			if exit() != first {
				t.Fatal("one entry caused a draw")
			}
		}
		if !term.Judge(first, hostile, false, unanimous) || term.Judge(first, honest, false, unanimous) || exit() == first {
			t.Fatal("an exit that was silent through both entries was kept")
		}
	}
}

func TestOneMiddlesWordThroughTwoEntriesIsHeldToTheBudget(t *testing.T) {
	for accusers, want := range map[int]int{1: 2 + RedrawBurst, 2: 12} {
		doc, now, redraws, shown := twentyExits(), time.Unix(1e9, 0), Budget{}, map[keys.ID]bool{}
		term := NewTerm(Seed{}, now)
		for range 12 {
			p, _ := term.Path(doc, doc.Relays[0], nil, now, &redraws)
			shown[p.Exit.ID] = true
			for _, entry := range []keys.ID{{1}, {2}} {
				term.Judge(p.Exit.ID, entry, false, Testimony{Legs: MaxLegs, Accusers: accusers})
			}
		}
		if len(shown) != want {
			t.Errorf("%d accusers: %d exits were shown, want %d", accusers, len(shown), want)
		}
	}
}
