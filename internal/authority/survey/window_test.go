package survey

import (
	"slices"
	"testing"
)

func TestOneSpoiltReadingIsNoChangeOfTheLinkButTwoAre(t *testing.T) {
	levelAfter := func(readings ...float64) float64 {
		w := window{kbit: slices.Repeat([]float64{1000}, 10), answered: []bool{true}}
		for _, kbit := range readings {
			w.add(kbit)
		}
		return w.level()
	}
	for _, readings := range [][]float64{{10}, {10, 1000}, {10, 1000, 1000}} {
		if level := levelAfter(readings...); level < 900 {
			t.Errorf("after %v the level is %.0f", readings, level)
		}
	}
	if level := levelAfter(300, 300); level != 300 {
		t.Errorf("after a fall to 300 the level is %.0f", level)
	}
}

// A founding may take one drill, and a change of the link leaves two readings.
func TestAShortRecordOutlivesFaults(t *testing.T) {
	for name, fault := range map[string]func(*Count){"silent": func(c *Count) { c.Kbit = nil }, "spoilt": func(c *Count) { clear(c.Kbit) }} {
		for _, factor := range []float64{1, 0.5} {
			b := newBench(t).addHonest(100).found()
			id := b.candidates[0].ID
			if factor < 1 {
				b.run(24)
				*b.links[id] *= factor
				b.run(2)
			}
			b.tamper = func(_ *Drill, counts []Count) { fault(&counts[0]) }
			got := b.run(1).counts(id)
			if name == "silent" {
				got = b.run(1).counts(id)
			}
			if got < 0.6 {
				t.Errorf("%s, with %v of its first link, it counts %.2f times", name, factor, got)
			}
		}
	}
}

// Each identity proves the whole link for some drills, and is then silent. It comes back, or a new one follows it.
func TestTakingTurnsInRunsGainsLittle(t *testing.T) {
	for answers := 1; answers <= 24; answers++ {
		b := newBench(t).addHonest(50).nameFastest().found().run(1)
		id, drill := b.add(1, 4)[0], 0
		b.candidates[50].WillEnter, b.candidates[50].WillExit = false, false
		b.tamper = func(d *Drill, counts []Count) {
			if drill >= answers {
				counts[slices.IndexFunc(d.Calls, func(c Call) bool { return c.Relay.ID == id })].Kbit = nil
			}
		}
		var had float64
		for runs := 1; runs <= 4; runs++ {
			for drill = 0; drill < answers+goneAfter; drill++ {
				had += b.run(1).weight(id)
			}
			if gain := had / 4000 / float64(runs*answers); gain > 1.13 || gain == 0 {
				t.Errorf("%d runs of %d gain %.2f", runs, answers, gain)
			}
		}
	}
}

func TestALinkThatIsBackRegainsItsEarlierReadings(t *testing.T) {
	for _, c := range []struct {
		lows     int
		readings []float64
		back     bool
	}{{4, []float64{600, 850, 900}, true}, {4, []float64{900, 500, 900}, false}, {longestShift + 1, []float64{850, 900}, false}} {
		w := steadyAt(1000)
		for _, kbit := range slices.Concat(slices.Repeat([]float64{1000}, 40), slices.Repeat([]float64{500}, c.lows), c.readings) {
			w.add(kbit)
		}
		if level := w.level(); level > 950 != c.back {
			t.Errorf("after %d low readings and %v the level is %.0f", c.lows, c.readings, level)
		}
	}
}

// Its clients would leave an entry that was listed with no capacity.
func TestOneSilenceAfterAShortOutageErasesNothing(t *testing.T) {
	b := newBench(t).addHonest(100).nameFastest().found().run(12)
	all, id := b.candidates, b.candidates[0].ID
	b.candidates = all[1:]
	b.Update(b.candidates, b.doc)
	b.run(goneAfter - 1)
	b.candidates = all
	b.Update(all, b.doc)
	b.tamper = func(d *Drill, counts []Count) {
		counts[slices.IndexFunc(d.Calls, func(c Call) bool { return c.Relay.ID == id })].Kbit = nil
	}
	if got := b.run(2).counts(id); got < 0.9 {
		t.Errorf("it counts %.2f times", got)
	}
}
