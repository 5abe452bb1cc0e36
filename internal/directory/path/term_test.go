package path

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

func seedFrom(rng *rand.Rand) Seed {
	var secret crypt.Secret
	binary.BigEndian.PutUint64(secret[:], rng.Uint64())
	return NewSeed(secret)
}

// exits has an entry, a middle, and exits of the given weights. The first exit is the accomplice.
func exits(weights ...uint32) *consensus.Document {
	relays := []consensus.Relay{middle(3, 1)}
	for _, weight := range weights[1:] {
		relays = append(relays, consensus.Relay{Side: consensus.Exit, EndWeight: weight})
	}
	doc := network(relays...)
	doc.Relays[1].EndWeight = weights[0]
	return doc
}

func twentyExits() *consensus.Document {
	return exits(1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1)
}

func TestSeedDrawsByWeightAndMovesOnlyAsFarAsTheWeights(t *testing.T) {
	const draws = 20_000
	before, after, rng := exits(10, 30, 60), exits(20, 30, 60), rand.New(rand.NewPCG(1, 1))
	counts, standbys, moved := map[keys.ID]float64{}, map[keys.ID]float64{}, 0.0
	for range draws {
		seed := seedFrom(rng)
		old, _ := seed.Path(before, before.Relays[0])
		standby, _ := seed.Path(before, before.Relays[0], before.Relays[4].ID)
		counts[old.Exit.ID]++
		standbys[standby.Exit.ID]++
		if p, _ := seed.Path(after, after.Relays[0]); p.Exit.ID != old.Exit.ID {
			moved++
		}
	}
	for what, test := range map[string][2]float64{
		"the small exit":          {counts[before.Relays[1].ID], 0.1},
		"the large exit":          {counts[before.Relays[4].ID], 0.6},
		"the small one's standby": {standbys[before.Relays[1].ID], 0.25},
		"moved":                   {moved, 20.0/110 - 0.1},
	} {
		if share := test[0] / draws; math.Abs(share-test[1]) > 0.01 {
			t.Errorf("%s: %.3f, want %.3f", what, share, test[1])
		}
	}
}

// Whatever one entry makes of its circuits, and in whatever order, the term keeps its exit.
func TestFailuresThroughOneEntryGiveUpNoExit(t *testing.T) {
	doc, rng, now := twentyExits(), rand.New(rand.NewPCG(2, 2)), time.Unix(1e9, 0)
	hostile, honest := keys.ID{1}, keys.ID{2}
	for range 200 {
		term, redraws := NewTerm(seedFrom(rng), now), Budget{}
		exit := func() keys.ID {
			p, _ := term.Path(doc, doc.Relays[0], nil, now, &redraws)
			return p.Exit.ID
		}
		first := exit()
		for range 20 {
			if rng.IntN(3) == 0 {
				term.Worked(first)
			} else {
				term.FailedThrough(first, hostile, false)
			}
			if exit() != first {
				t.Fatal("one entry caused a draw")
			}
		}
		term.FailedThrough(first, hostile, false)
		if term.FailedThrough(first, honest, false); exit() == first {
			t.Fatal("an exit that failed through both entries was kept")
		}
	}
}

func TestEntriesThatColludeAreHeldToTheBudget(t *testing.T) {
	doc, now, redraws, shown := twentyExits(), time.Unix(1e9, 0), Budget{}, map[keys.ID]bool{}
	term := NewTerm(Seed{}, now)
	for range 400 {
		now = now.Add(time.Second)
		p, _ := term.Path(doc, doc.Relays[0], nil, now, &redraws)
		shown[p.Exit.ID] = true
		term.FailedThrough(p.Exit.ID, keys.ID{1}, false)
		term.FailedThrough(p.Exit.ID, keys.ID{2}, false)
	}
	if want := 2 + RedrawBurst + int(400*time.Second/RedrawInterval); len(shown) != want {
		t.Errorf("%d exits were shown, want %d", len(shown), want)
	}
}

func TestAPathSuitsBothEntriesAndIsTheSameThroughEach(t *testing.T) {
	relays := []consensus.Relay{{Side: consensus.Entry, EndWeight: 1, MiddleWeight: 1000, Tier: 3, Family: 7}}
	for i := range 12 {
		relays = append(relays, middle(uint8(i%4), 1), consensus.Relay{Side: consensus.Exit, EndWeight: 1, Family: uint32(i % 2 * 7)})
	}
	doc, rng, now := network(relays...), rand.New(rand.NewPCG(3, 3)), time.Unix(1e9, 0)
	entries := []consensus.Relay{doc.Relays[0], doc.Relays[2]}
	for range 200 {
		term := NewTerm(seedFrom(rng), now)
		p, _ := term.Path(doc, entries[0], entries, now, new(Budget))
		q, _ := term.Path(doc, entries[1], entries, now, new(Budget))
		standby, _ := term.ReplaceMiddle(doc, p, entries, 3, Unreached, now, new(Budget))
		if p.Exit.ID != q.Exit.ID || !slices.Equal(p.Legs, q.Legs) {
			t.Fatal("the path depends on the entry")
		}
		if entries[1].Related(&p.Exit) || entries[1].Related(&p.Legs[3].Middle) || entries[1].Related(&standby) {
			t.Fatal("the second entry is related to a relay of the path")
		}
	}
}

func TestTermAllowsOneStandbyForEachMiddle(t *testing.T) {
	var middles []consensus.Relay
	for i := range 40 {
		middles = append(middles, middle(uint8(i%4), 1))
	}
	doc, now := network(middles...), time.Unix(1e9, 0)
	for fault, want := range map[LegFault]int{Undelivering: 1, Unreached: MaxLegs, Stranding: MaxLegs + RedrawBurst} {
		var redraws Budget
		term, replaced := NewTerm(Seed{}, now), 0
		p, _ := term.Path(doc, doc.Relays[0], nil, now, &redraws)
		for try := range 40 {
			if next, ok := term.ReplaceMiddle(doc, p, nil, try%MaxLegs, fault, now, &redraws); ok {
				p.Legs[try%MaxLegs].Middle = next
				replaced++
			}
		}
		if again, _ := term.Path(doc, doc.Relays[0], nil, now, &redraws); replaced != want || again.Legs[0].Middle != p.Legs[0].Middle {
			t.Errorf("fault %d: %d replacements, and the next circuit has %v", fault, replaced, again.Legs)
		}
	}
}

func TestNoClockKeepsATermOrABudgetForEver(t *testing.T) {
	now := time.Unix(1e9, 0)
	term := NewTerm(Seed{}, now)
	if term.Over(now.Add(7*time.Minute)) || !term.Over(now.Add(13*time.Minute)) || !term.Over(now.Add(-time.Hour)) {
		t.Error("a term lasts 8 to 12 minutes, and ends if the clock is set back")
	}
	var budget Budget
	budget.Spend(now.AddDate(1, 0, 0))
	if budget.Spend(now) || !budget.Spend(now.Add(RedrawInterval)) {
		t.Error("a redraw made while the clock was ahead emptied the budget for longer than one interval")
	}
}

// One middle in 20 is the entry's too, and says of any other exit that it is silent. The
// entry fails legs to get two such middles.
func TestLyingMiddlesBuyAnEntryFewDraws(t *testing.T) {
	t.Parallel()
	var relays []consensus.Relay
	for i := range 80 {
		relays = append(relays, middle(uint8(i%4), 1))
	}
	for range 19 {
		relays = append(relays, consensus.Relay{Side: consensus.Exit, EndWeight: 1})
	}
	doc, rng := network(relays...), rand.New(rand.NewPCG(4, 4))
	doc.Relays[1].EndWeight = 1
	lies := func(l Leg) bool { return doc.Index(l.Middle.ID) < 2+4 }
	const terms = 20_000
	caught, now, redraws := 0, time.Unix(1e9, 0), Budget{}
	for range terms {
		now = now.Add(TermLife)
		for term := NewTerm(seedFrom(rng), now); ; {
			p, _ := term.Path(doc, doc.Relays[0], nil, now, &redraws)
			if p.Exit.ID == doc.Relays[1].ID {
				caught++
				break
			}
			for slot := range p.Legs {
				if !lies(p.Legs[slot]) {
					term.ReplaceMiddle(doc, p, nil, slot, Unreached, now, &redraws)
				}
			}
			p, _ = term.Path(doc, doc.Relays[0], nil, now, &redraws)
			if len(slices.DeleteFunc(p.Legs, func(l Leg) bool { return l.Standby || !lies(l) })) < 2 {
				break
			}
			term.GiveUp(p.Exit.ID, Witnessed)
		}
	}
	gain := 20 * float64(caught) / terms
	if t.Logf("the accomplice had %.2f times its share", gain); gain > 1.1 {
		t.Fail()
	}
}

func TestTermGoesBackToAnExitThatWasGoneWhenItsStandbyIsFull(t *testing.T) {
	doc, now, term := twentyExits(), time.Unix(1e9, 0), NewTerm(Seed{}, time.Unix(1e9, 0))
	exitAfter := func(wait time.Duration) keys.ID {
		now = now.Add(wait)
		term.Overloaded(now)
		p, _ := term.Path(doc, doc.Relays[0], nil, now, new(Budget))
		return p.Exit.ID
	}
	first := exitAfter(0)
	if exitAfter(time.Minute) != first {
		t.Fatal("load caused a draw")
	}
	term.GiveUp(first, Witnessed)
	standby := exitAfter(0)
	if standby == first || exitAfter(time.Second) != standby || exitAfter(absenceGap) != first {
		t.Fatal("the first exit was not tried again in time")
	}
	if term.GiveUp(first, Witnessed); exitAfter(0) != standby {
		t.Error("going back caused a draw")
	}
}

func TestOnlyTwoEntriesTogetherGetMiddlesPastTheBudget(t *testing.T) {
	var middles []consensus.Relay
	for i := range 200 {
		middles = append(middles, middle(uint8(i%4), 1))
	}
	const seconds = 64
	for entries, want := range map[int]int{1: 1 + RedrawBurst, 2: RedrawBurst + seconds/int(rescueGap/time.Second) + 1} {
		doc, now, redraws := network(middles...), time.Unix(1e9, 0), Budget{}
		term, replaced := NewTerm(Seed{}, now), 0
		p, _ := term.Path(doc, doc.Relays[0], nil, now, &redraws)
		for try := range 10 * seconds {
			p.Entry.ID, now = keys.ID{0xff, byte(try % entries)}, now.Add(100*time.Millisecond)
			if next, ok := term.ReplaceMiddle(doc, p, nil, 0, Stranding, now, &redraws); ok {
				p.Legs[0].Middle = next
				replaced++
			}
		}
		if replaced != want {
			t.Errorf("%d entries had %d middles replaced, want %d", entries, replaced, want)
		}
	}
}
