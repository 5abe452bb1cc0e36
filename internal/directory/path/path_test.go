package path

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	_ "lanternpost/internal/testkit/seeded"
)

// network has an entry, an exit and the given middles.
func network(middles ...consensus.Relay) *consensus.Document {
	d := &consensus.Document{Relays: append([]consensus.Relay{{Side: consensus.Entry, EndWeight: 1}, {Side: consensus.Exit, EndWeight: 1}}, middles...)}
	for i := range d.Relays {
		d.Relays[i].ID = keys.ID{byte(i >> 8), byte(i)}
	}
	return d
}

func middle(tier uint8, weight uint32) consensus.Relay {
	return consensus.Relay{Tier: tier, CapacityKbit: weight, MiddleWeight: weight}
}

func relaysOf(p Path) []consensus.Relay {
	relays := []consensus.Relay{p.Entry, p.Exit}
	for _, leg := range p.Legs {
		relays = append(relays, leg.Middle)
	}
	return relays
}

func TestPathsKeepTheRules(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var relays []consensus.Relay
		for range rng.IntN(14) {
			r := middle(uint8(rng.IntN(4)), rng.Uint32N(3)<<rng.IntN(16))
			r.Family, r.Subnet, r.Side, r.EndWeight = rng.Uint32N(2)*rng.Uint32N(4), rng.Uint32N(12), consensus.Side(rng.IntN(3)), rng.Uint32N(9)
			relays = append(relays, r)
		}
		d, avoid := network(relays...), keys.ID{0, 2}
		entry, err := DrawEntry(d, rng, avoid)
		if err != nil || entry.Weight(consensus.Entry) == 0 {
			t.Fatalf("drew %+v: %v", entry, err)
		}
		p, err := Draw(d, entry, rng, avoid)
		unused := func(taken ...consensus.Relay) bool {
			return slices.ContainsFunc(d.Relays, func(r consensus.Relay) bool {
				return r.MiddleWeight > 0 && r.ID != avoid && !slices.ContainsFunc(taken, func(other consensus.Relay) bool { return r.Related(&other) })
			})
		}
		if err != nil {
			if !errors.Is(err, ErrNoRelay) || unused(entry, d.Relays[1]) {
				t.Fatalf("a path exists, but got %v", err)
			}
			return
		}
		if len(p.Legs) < MaxLegs && unused(relaysOf(p)...) {
			t.Fatalf("only %d legs, with a middle to spare", len(p.Legs))
		}
		sum := 0
		for _, leg := range p.Legs {
			if sum += int(leg.Share); leg.Share == 0 || leg.Middle.MiddleWeight == 0 {
				t.Fatalf("a leg has no weight: %+v", leg)
			}
		}
		if sum != 1000 || p.Exit.Weight(consensus.Exit) == 0 {
			t.Fatalf("shares add up to %d, and the exit is %+v", sum, p.Exit)
		}
		leg := rng.IntN(len(p.Legs))
		all := relaysOf(p)
		if other, err := ReplaceMiddle(d, p, leg, rng, avoid); err == nil {
			if other.ID == p.Legs[leg].Middle.ID {
				t.Fatal("a middle replaced itself")
			}
			p.Legs[leg].Middle = other
		}
		for _, path := range [][]consensus.Relay{all, relaysOf(p)} {
			for i, r := range path {
				if r.ID == avoid || slices.ContainsFunc(path[:i], func(other consensus.Relay) bool { return r.Related(&other) }) {
					t.Fatalf("relay %d is avoided or related: %+v", i, path)
				}
			}
		}
	})
}

func TestTrafficFollowsWeight(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var middles []consensus.Relay
	var total float64
	for i := range 24 {
		middles = append(middles, middle(uint8(i/6), uint32(1000+i*i*50)))
		total += float64(middles[i].MiddleWeight)
	}
	d, traffic := network(middles...), map[keys.ID]float64{}
	const draws = 100_000
	for range draws {
		p, _ := Draw(d, d.Relays[0], rng)
		for tier, leg := range p.Legs {
			if traffic[leg.Middle.ID] += float64(leg.Share) / 1000 / draws; int(leg.Middle.Tier) != tier {
				t.Fatalf("leg %d is of tier %d", tier, leg.Middle.Tier)
			}
		}
	}
	for _, r := range d.Relays[2:] {
		if ratio := traffic[r.ID] * total / float64(r.MiddleWeight); math.Abs(ratio-1) > 0.05 {
			t.Errorf("a weight of %d got %.2f of its share", r.MiddleWeight, ratio)
		}
	}
}

func TestFourMiddlesInAnyTiersShareByCapacity(t *testing.T) {
	for _, tiers := range [][4]uint8{{0, 1, 2, 3}, {0, 0, 3, 3}, {1, 1, 1, 1}} {
		d := network(middle(tiers[0], 2), middle(tiers[1], 5), middle(tiers[2], 20), middle(tiers[3], 50))
		p, _ := Draw(d, d.Relays[0], rand.New(rand.NewPCG(1, 2)))
		var shares []uint16
		for _, leg := range p.Legs {
			shares = append(shares, leg.Share)
		}
		if !slices.Equal(shares, []uint16{26, 65, 260, 649}) {
			t.Errorf("tiers %v gave shares %v", tiers, shares)
		}
	}
}

func TestBudget(t *testing.T) {
	var b Budget
	now := time.Unix(1000, 0)
	spendAll := func() (n int) {
		for b.Spend(now) {
			n++
		}
		return n
	}
	if n := spendAll(); n != RedrawBurst || !b.NextAt(now).Equal(now.Add(RedrawInterval)) {
		t.Errorf("spent %d, and the next is at %v", n, b.NextAt(now))
	}
	if now = b.NextAt(now); spendAll() != 1 {
		t.Error("an interval did not refill one")
	}
	if now = now.Add(24 * time.Hour); spendAll() != RedrawBurst {
		t.Error("a day did not refill exactly the burst")
	}
}

func BenchmarkDraw(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 2))
	var relays []consensus.Relay
	for i := range 6000 {
		r := middle(uint8(i%4), 1000<<rng.IntN(10))
		r.Side, r.EndWeight, r.Subnet = consensus.Side(i%3), r.MiddleWeight, 1+rng.Uint32N(3000)
		relays = append(relays, r)
	}
	d := network(relays...)
	for b.Loop() {
		if _, err := Draw(d, d.Relays[0], rng); err != nil {
			b.Fatal(err)
		}
	}
}
