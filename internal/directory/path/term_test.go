package path

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const day = 24 * time.Hour

var scale = flag.Int("scale", 1, "multiplies the number of simulated clients")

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

// outcome is what an entry makes of a circuit.
type outcome uint8

const (
	works      outcome = iota
	fails              // before the exit answers
	failsLater         // once the exit has answered
	refused            // as if for load
)

// user runs the policy as the client does, and sends messages at even gaps.
type user struct {
	doc *consensus.Document
	rng *rand.Rand
	// restarts makes each message a run of its own, which keeps only what is on disk.
	restarts bool

	now          time.Time
	term         *Term
	exit         keys.ID // of the open circuit
	open         bool
	score        Score
	redraws      Budget
	waiting      int
	sent, caught int
}

// conduct is an entry's, and may use all that the client knows.
type conduct func(u *user, exit keys.ID) outcome

func (u *user) accomplice() keys.ID { return u.doc.Relays[1].ID }

// run reports whether the user has left its entry by the end.
func (u *user) run(length, gap time.Duration, entry conduct) (left bool) {
	for due, end := u.now, u.now.Add(length); u.now.Before(end) && !u.score.StandsOut(); {
		for ; !due.After(u.now); due = due.Add(gap) {
			u.waiting++
		}
		if u.attempt(entry) {
			u.now = due
		} else {
			u.now = u.now.Add(15 * time.Second)
		}
	}
	return u.score.StandsOut()
}

func (u *user) attempt(entry conduct) (delivered bool) {
	if u.term == nil || u.term.Over(u.now) {
		u.term, u.open = NewTerm(seedFrom(u.rng)), false
	}
	if !u.open {
		p, _ := u.term.Path(u.doc, u.doc.Relays[0], u.now, &u.redraws)
		u.exit = p.Exit.ID
		result := entry(u, u.exit)
		if result == works || result == failsLater {
			u.term.Worked(u.exit, u.now, &u.score)
		}
		if result == fails || result == failsLater {
			u.term.Failed(u.exit, Unexplained, u.now, &u.score)
		}
		u.open = result == works
	}
	if !u.open {
		return false
	}
	if u.exit == u.accomplice() {
		u.caught += u.waiting
	}
	u.sent, u.waiting = u.sent+u.waiting, 0
	if u.restarts {
		u.term = nil
	}
	return true
}

// unlessAccomplice is an entry that treats other exits' circuits as it chooses.
func unlessAccomplice(choose func(*user) outcome) conduct {
	return func(u *user, exit keys.ID) outcome {
		if exit == u.accomplice() {
			return works
		}
		return choose(u)
	}
}

// withinScore fails a circuit whenever that would not get the entry left.
func withinScore(failure outcome) func(*user) outcome {
	return func(u *user) outcome {
		trial, score := *u.term, u.score
		trial.charged = nil
		trial.Failed(u.exit, Unexplained, u.now, &score)
		if score.StandsOut() {
			return works
		}
		return failure
	}
}

// hoarding lets messages pile up behind a refusal, and then spends its score on them.
func hoarding(wait time.Duration) func(*user) outcome {
	return func(u *user) outcome {
		switch {
		case !u.term.Tried() && u.score > FirstScore:
			return works
		case !u.term.Tried() && u.now.Sub(u.term.waitingSince) < wait:
			return refused
		}
		return withinScore(fails)(u)
	}
}

func TestHostileEntryGainsLittleOrIsLeft(t *testing.T) {
	t.Parallel()
	sometimes := func(odds float64) func(*user) outcome {
		return func(u *user) outcome {
			if u.rng.Float64() < odds {
				return fails
			}
			return works
		}
	}
	for name, choose := range map[string]func(*user) outcome{
		"honest":                  sometimes(0),
		"fails all":               sometimes(1),
		"fails a third":           sometimes(1.0 / 3),
		"fails a fifth":           sometimes(0.2),
		"knows the score":         withinScore(fails),
		"knows it, and waits":     withinScore(failsLater),
		"hoards for 9 minutes":    hoarding(9 * time.Minute),
		"hoards for half an hour": hoarding(30 * time.Minute),
		"hoards for three hours":  hoarding(3 * time.Hour),
	} {
		for _, use := range []struct {
			name        string
			gap, length time.Duration
			restarts    bool
		}{{"a stream", time.Minute, day, false}, {"144 runs", 10 * time.Minute, day, true}, {"24 runs a day for a week", time.Hour, 7 * day, true}} {
			t.Run(name+", "+use.name, func(t *testing.T) {
				clients, stayed, sent, caught := 50**scale, 0, 0, 0
				doc, rng := twentyExits(), rand.New(rand.NewPCG(2, 2))
				for range clients {
					u := user{doc: doc, rng: rng, restarts: use.restarts, now: time.Unix(1e9, 0), score: FirstScore}
					if !u.run(use.length, use.gap, unlessAccomplice(choose)) {
						stayed, sent, caught = stayed+1, sent+u.sent+u.waiting, caught+u.caught
					}
				}
				gain := 20 * float64(caught) / float64(max(sent, 1))
				t.Logf("%.0f%% stayed, and the accomplice had %.2f times its share of theirs", 100*float64(stayed)/float64(clients), gain)
				if gain > 1.5 && stayed > clients/20 {
					t.Fail()
				}
			})
		}
	}
}

// The broken exits answer their middles and swallow all else, so that every failure counts.
func TestFewLeaveAnHonestEntryWhenATenthOfExitsAreBroken(t *testing.T) {
	t.Parallel()
	clients, left := 101**scale, 0
	doc, rng := exits(1, 1, 1, 1, 1), rand.New(rand.NewPCG(3, 3))
	for range clients {
		u := user{doc: doc, rng: rng, now: time.Unix(1e9, 0), score: FirstScore}
		if u.run(30*day, 5*time.Minute, func(u *user, _ keys.ID) outcome {
			if u.rng.IntN(10) == 0 { // as in a network too large to meet one twice
				return fails
			}
			return works
		}) {
			left++
		}
	}
	if t.Logf("%d of %d left in a month", left, clients); left*100 >= clients {
		t.Fail()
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
		term, replaced := NewTerm(Seed{}), 0
		p, _ := term.Path(doc, doc.Relays[0], now, &redraws)
		for try := range 40 {
			if next, ok := term.ReplaceMiddle(doc, p, try%MaxLegs, fault, now, &redraws); ok {
				p.Legs[try%MaxLegs].Middle = next
				replaced++
			}
		}
		if again, _ := term.Path(doc, doc.Relays[0], now, &redraws); replaced != want || again.Legs[0].Middle != p.Legs[0].Middle {
			t.Errorf("fault %d: %d replacements, and the next circuit has %v", fault, replaced, again.Legs)
		}
	}
}

func TestNoClockKeepsATermOrABudgetForEver(t *testing.T) {
	now := time.Unix(1e9, 0)
	term := NewTerm(Seed{})
	if term.Begin(now); term.Over(now.Add(7*time.Minute)) || !term.Over(now.Add(13*time.Minute)) || !term.Over(now.Add(-time.Hour)) {
		t.Error("a term lasts 8 to 12 minutes, and ends if the clock is set back")
	}
	var budget Budget
	budget.Spend(now.AddDate(1, 0, 0))
	if budget.Spend(now) || !budget.Spend(now.Add(RedrawInterval)) {
		t.Error("a redraw made while the clock was ahead emptied the budget for longer than one interval")
	}
}

// One middle in 20 is the entry's too, and says of any other exit that it is silent. The
// entry fails legs to get two such middles, and fails other draws as its score allows.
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
	terms, caught, now, score, redraws := 20_000**scale, 0, time.Unix(1e9, 0), FirstScore, Budget{}
	for range terms {
		now = now.Add(TermLife)
		for term := NewTerm(seedFrom(rng)); ; {
			p, _ := term.Path(doc, doc.Relays[0], now, &redraws)
			if p.Exit.ID == doc.Relays[1].ID {
				caught++
				term.Worked(p.Exit.ID, now, &score)
				break
			}
			for slot := range p.Legs {
				if !lies(p.Legs[slot]) {
					term.ReplaceMiddle(doc, p, slot, Unreached, now, &redraws)
				}
			}
			p, _ = term.Path(doc, doc.Relays[0], now, &redraws)
			evidence := Unexplained
			if len(slices.DeleteFunc(p.Legs, func(l Leg) bool { return l.Standby || !lies(l) })) >= 2 {
				evidence = Witnessed
			} else if (score + failureCost).StandsOut() {
				term.Worked(p.Exit.ID, now, &score)
				break
			}
			term.Failed(p.Exit.ID, evidence, now, &score)
			now = now.Add(time.Second)
		}
	}
	gain := 20 * float64(caught) / float64(terms)
	if t.Logf("the accomplice had %.2f times its share", gain); gain > 1.5 {
		t.Fail()
	}
}

func TestTermGoesBackToAnExitThatWasGoneWhenItsStandbyIsFull(t *testing.T) {
	doc, now, term := twentyExits(), time.Unix(1e9, 0), NewTerm(Seed{})
	exitAfter := func(wait time.Duration) keys.ID {
		now = now.Add(wait)
		term.Overloaded(now)
		p, _ := term.Path(doc, doc.Relays[0], now, new(Budget))
		return p.Exit.ID
	}
	first := exitAfter(0)
	if exitAfter(time.Minute) != first {
		t.Fatal("load caused a draw")
	}
	term.Failed(first, Witnessed, now, new(Score))
	standby := exitAfter(0)
	if standby == first || exitAfter(time.Second) != standby || exitAfter(absenceGap) != first {
		t.Fatal("the first exit was not tried again in time")
	}
	if term.Failed(first, Witnessed, now, new(Score)); exitAfter(0) != standby {
		t.Error("going back caused a draw")
	}
}
