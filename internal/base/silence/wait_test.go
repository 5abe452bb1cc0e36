package silence

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/clock"
)

func TestTimeAloneOnlyAsksAndTriesAtGrowingGaps(t *testing.T) {
	for rules, want := range map[*Rules][]time.Duration{
		&Entry:   {600, 1200, 2400, 4200, 6600, 9600, 13_200, 17_400},
		&Path:    {400, 1200, 3600, 10_800},
		&Process: {1000, 3000},
	} {
		var got []time.Duration
		w := rules.Begin(0, 100*time.Millisecond)
		for now := w.Due(NoEvidence); now < 20*time.Second; now = w.Due(NoEvidence) {
			if step := w.Next(now, NoEvidence); step != Step(min(len(got)+1, int(Try))) {
				t.Fatalf("step %d after %v ms", step, got)
			}
			got = append(got, now/time.Millisecond)
		}
		if !slices.Equal(got, want) {
			t.Errorf("the steps came at %d ms, want %d", got, want)
		}
	}
}

func TestAWaitKeepsItsPromisesWhateverHappens(t *testing.T) {
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		span := func() time.Duration { return time.Duration(rng.Int64N(int64(time.Second) << rng.IntN(7))) }
		sometime := func() clock.Time { return []clock.Time{clock.Never, 4 * span()}[rng.IntN(2)] }
		rules := []*Rules{&Entry, &Path, &Process}[seed%3]
		w, taken := rules.Begin(0, span()), map[Step]int{}
		for now := clock.Time(0); now < 5*time.Minute; now += span() {
			e := Evidence{GoneAt: sometime(), LapsesAt: sometime(), Excused: rng.IntN(3) == 0}
			if rng.IntN(4) == 0 {
				w.Expect(span())
			}
			for before := w; ; before = w {
				step := w.Next(now, e)
				taken[step]++
				unfounded := step == Leave && now < e.GoneAt || step == End && now < e.LapsesAt || step == Ask && now < rules.Late.Least
				if unfounded || step == Try && (e.Excused || now < rules.Doubt.Least) || w.State < before.State || (step == Rest) != (now < before.Due(e)) {
					t.Fatalf("seed %d: step %d at %v, from %+v with %+v", seed, step, now, before, e)
				} else if step == Rest {
					break
				}
			}
		}
		if max(taken[Ask], taken[Leave], taken[End]) > 1 || taken[Try] > 32 {
			t.Fatalf("seed %d: the steps were %v", seed, taken)
		}
	}
}

func TestNoStepComesTwiceAtOneTimeWhereverTheOwnerMovesIt(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 1))
		now := time.Minute
		w := []*Rules{&Entry, &Path, &Process}[seed%3].Begin(now, 0)
		for range 20 {
			e := Evidence{GoneAt: []clock.Time{clock.Never, now}[rng.IntN(2)], LapsesAt: clock.Never}
			for taken := map[Step]bool{}; !taken[Rest]; {
				if rng.IntN(4) > 0 {
					w.LateAt, w.TryAt = now, now
				}
				step := w.Next(now, e)
				if taken[step] {
					t.Fatalf("seed %d: step %d came again at %v, from %+v", seed, step, now, w)
				}
				taken[step] = true
			}
			now += time.Duration(1 + rng.Int64N(int64(time.Second)))
		}
	}
}

func TestATryAtTheStartOfAWaitHasTimeToBeAnswered(t *testing.T) {
	w := Path.Begin(time.Minute, 0)
	w.LateAt, w.TryAt = w.Since, w.Since
	if ask, try := w.Next(w.Since, NoEvidence), w.Next(w.Since, NoEvidence); ask != Ask || try != Try {
		t.Fatalf("the steps were %d and %d", ask, try)
	}
	if gap := w.Due(NoEvidence) - w.Since; gap != PathDoubt {
		t.Errorf("the next try comes after %v", gap)
	}
}
