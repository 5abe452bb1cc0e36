package survey

import (
	"slices"
	"testing"

	"lanternpost/internal/base/keys"
)

func TestRelaysThatProveTheirClaimsAreFoundedInOneDrill(t *testing.T) {
	for _, relays := range []int{3, 30, 600} {
		b := newBench(t).addHonest(relays).found()
		if b.checkNear(relays, 0.02); b.drills != 1 {
			t.Errorf("%d relays took %d drills", relays, b.drills)
		}
	}
}

func TestOneBoasterSparesAFoundingTheClimb(t *testing.T) {
	b := newBench(t).addHonest(30)
	b.candidates[20].Bandwidth *= 10
	if b.found().checkNear(30, 0.02); b.drills > 1+repeats {
		t.Errorf("%d drills", b.drills)
	}
}

// A process that is sent more than its CPU can read may send next to nothing.
func TestARelayThatChokesOnItsClaimIsFoundedNearWhatItCarries(t *testing.T) {
	b := newBench(t).addHonest(200)
	giant := b.add(1, 1000)[0]
	b.tamper = func(d *Drill, counts []Count) {
		if slices.ContainsFunc(d.Calls, func(c Call) bool { return c.SizeKbit > 400_000 }) {
			scale(func(relay, _ keys.ID) float64 {
				if relay == giant {
					return 0.01
				}
				return 1
			})(d, counts)
		}
	}
	if b.found().checkNear(200, 0.02); b.counts(giant) < 0.25 {
		t.Errorf("it counts %.2f times", b.counts(giant))
	}
}

func TestAFoundingSurvivesFalseClaims(t *testing.T) {
	eachWay(t, 600, func(_ *testing.T, b *bench) { b.foundWithFalseClaims(10) })
	t.Run("past belief", func(t *testing.T) { newBench(t).addHonest(600).foundWithFalseClaims(30) })
}

func (b *bench) foundWithFalseClaims(boast int64) {
	for i := range 200 {
		b.candidates[3*i].Bandwidth *= boast
	}
	cheats := b.addCheats(60, 500)
	b.found()
	least := 0.95
	if b.named == nil { // only a private network is founded so
		least = 0.93
	}
	if got, honest := b.counts(cheats...), b.counts(b.ids(0, 600)...); got > 1.2 || honest < least {
		b.t.Errorf("with boasts of %d times, the cheats' link counts %.2f times, and the others %.2f", boast, got, honest)
	}
}

func TestNamedWitnessesBoundACrowdedFounding(t *testing.T) {
	b := newBench(t).addHonest(200).nameFastest()
	cheats := b.addCheats(1000, 1200)
	if got := b.found().counts(cheats...); got > 1.01 {
		t.Errorf("the cheats' link counts %.2f times", got)
	}
}

func TestRelaysBehindASharedLimitKeepTheirProportions(t *testing.T) {
	b := newBench(t).addHonest(200)
	for i, id := range b.ids(0, 200) {
		b.links[id] = b.links[b.candidates[i%10].ID]
		*b.links[id] = 100_000
	}
	var voted, claimed [2]float64 // of the relays up to 10 Mbit/s, and of the rest
	for _, r := range b.found().run(48).Reports() {
		claim := 1 + slices.Index(b.ids(0, 200), r.ID)%50
		band := min(1, claim/11)
		voted[band], claimed[band] = voted[band]+float64(r.CapacityKbit), claimed[band]+float64(claim)
	}
	if ratio := voted[0] / claimed[0] / (voted[1] / claimed[1]); ratio < 0.85 || ratio > 1.15 || voted[0]+voted[1] > 10*100_000 {
		t.Errorf("the slow relays have %.2f times the fast ones' part of their links, and the votes are %.0f", ratio, voted)
	}
}

func TestSettingsThatAreTooHighTakeNothingFromNeighbours(t *testing.T) {
	eachWay(t, 200, func(t *testing.T, b *bench) {
		for i, c := range b.candidates {
			b.limits[c.ID] = &b.uplinks[i%len(b.uplinks)]
			*b.limits[c.ID] += *b.links[c.ID] / 2
			b.candidates[i].Bandwidth *= int64(1 + i/len(b.uplinks)%2)
		}
		b.found().run(12)
		if modest, boasting := b.counts(b.ids(0, 20)...), b.counts(b.ids(20, 40)...); boasting > 1.1*modest || modest < 0.45 {
			t.Errorf("true settings get %.2f of their links, and doubled ones %.2f", modest, boasting)
		}
	})
}

func TestAFoundingOutlivesSpoiledDrills(t *testing.T) {
	for spoiled := range 4 {
		b := newBench(t).addHonest(600)
		b.tamper = scale(func(keys.ID, keys.ID) float64 {
			if b.drills < spoiled {
				return 0.1
			}
			return 1
		})
		b.found().checkNear(600, 0.1)
	}
}

func TestAFoundingMeasuresAgainTheRelaysThatItLacks(t *testing.T) {
	for name, fault := range map[string]func(*Count){
		"silent":     func(c *Count) { c.Kbit = nil },
		"overloaded": func(c *Count) { clear(c.Kbit[1:]) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t).addHonest(600)
			b.tamper = func(_ *Drill, counts []Count) {
				for i := range 20 * max(0, 1-b.drills) {
					fault(&counts[i])
				}
			}
			b.found().checkNear(600, 0.1)
		})
	}
}

func TestAFoundingThatCannotSucceedStopsDrilling(t *testing.T) {
	b := newBench(t).addHonest(600)
	b.tamper = func(_ *Drill, counts []Count) { counts[0].Kbit = nil }
	if b.found(); b.drills != founderCalls {
		t.Errorf("%d drills", b.drills)
	}
}

func TestWildCountsStillEndInAReport(t *testing.T) {
	b := newBench(t).addHonest(30)
	b.tamper = scale(func(keys.ID, keys.ID) float64 { return 0.2 + 0.8*b.rng.Float64() })
	for _, r := range b.found().Reports() {
		if r.CapacityKbit == 0 {
			t.Fatalf("%v has no report after %d drills", r.ID, b.drills)
		}
	}
}

func TestRelaysThatWereCutOffAreFoundedOnceRecalled(t *testing.T) {
	b := newBench(t).addHonest(12)
	cut := b.ids(7, 9)
	b.tamper = scale(func(relay, peer keys.ID) float64 {
		return count[float64](!slices.Contains(cut, relay) && !slices.Contains(cut, peer))
	})
	if b.found(); b.counts(cut...) > 0.1 {
		t.Fatalf("they count %.2f times while they are cut off", b.counts(cut...))
	}
	b.tamper = func(*Drill, []Count) {}
	b.Recall()
	b.found().checkNear(12, 0.05)
}
