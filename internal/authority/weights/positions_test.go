package weights

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/testkit"
)

func TestTheScarcestPositionGetsNearlyAllThatItCan(t *testing.T) {
	checkPositions(t, 0x3e3d8b) // its few willing relays cannot be halved evenly
	rapid.Check(t, func(t *rapid.T) { checkPositions(t, rapid.Uint64().Draw(t, "seed")) })
}

// A relay faces one side, so the test asks that no relay could better the scarcer side
// by changing over, and that each position gets 97% of what those sides allow.
func checkPositions(t rapid.TB, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 0))
	enterOdds, exitOdds := rng.Float64(), rng.Float64()
	offers := make([]Offer, 3000)
	for i := range offers {
		rate := uint64(1e6 * math.Pow(100, rng.Float64()))
		offers[i] = Offer{Capacity: rate, Usable: rate, WillEnter: rng.Float64() < enterOdds, WillExit: rng.Float64() < exitOdds}
	}
	Allocate(offers, 0)
	var got, sides [3]float64
	for _, o := range offers {
		if o.End+o.Middle != o.Usable || o.End > 0 && o.Serves() == consensus.MiddleOnly || (o.WillEnter || o.WillExit) && o.Serves() == consensus.MiddleOnly {
			t.Fatalf("allocated %+v", o)
		}
		sides[o.Serves()] += float64(o.Capacity)
		got[o.Side] += float64(o.End)
		got[consensus.MiddleOnly] += float64(o.Middle)
	}
	scarcer := min(sides[consensus.Entry], sides[consensus.Exit])
	for _, o := range offers {
		if o.WillEnter && o.WillExit && sides[o.Side]-float64(o.Capacity) > scarcer {
			t.Fatalf("the sides have %v, and %+v is on the wrong one", sides, o)
		}
	}
	if best := min(scarcer, (sides[0]+sides[1]+sides[2])/3); min(got[0], got[1], got[2]) < 0.97*best {
		t.Fatalf("positions got %v, where %v is possible", got, best)
	}
}

func TestShareCaps(t *testing.T) {
	n := newNetwork().crowd(3000, 30)
	n.params.SubnetRule = true
	giant := n.add(50_000, false, true)
	for range 30 {
		n.add(1000, true, false).Family = keys.ID{1}
		n.add(1000, false, true).Addr = n.relays[2].Addr
	}
	n.run(t, 1)
	var family, subnet, entries, exits float64
	for _, r := range n.doc.Relays {
		entries += float64(r.Weight(consensus.Entry))
		exits += float64(r.Weight(consensus.Exit))
		if r.Family != 0 {
			family += float64(r.EndWeight)
		} else if r.Subnet == n.doc.Lookup(n.relays[2].ID).Subnet {
			subnet += float64(r.EndWeight)
		}
	}
	relay := float64(n.doc.Lookup(giant.ID).EndWeight)
	if relay/exits > 0.0505 || family/entries > 0.202 || subnet/exits > 0.2525 || n.state.Explain(giant.ID).HeldBy != HeldByCap {
		t.Errorf("a relay has %.3f, a family %.3f and a subnet %.3f", relay/exits, family/entries, subnet/exits)
	}
}

func TestRelaysOfOneIPv6SubnetAreCappedAndNeverShareAPath(t *testing.T) {
	n := newNetwork().crowd(3000, 30)
	n.params.SubnetRule = true
	inSubnet := map[keys.ID]bool{}
	for i := range 90 {
		r := n.add(1000, i%3 == 0, i%3 == 1)
		r.Addr6, inSubnet[r.ID] = netip.MustParseAddrPort(fmt.Sprintf("[2001:db8:%x::1]:1", i)), true
		if i%2 == 0 {
			r.Addr, r.Addr6 = r.Addr6, netip.AddrPort{}
		}
	}
	n.run(t, 1)
	rng, exits := rand.New(rand.NewPCG(1, 2)), 0.0
	for range 2000 {
		entry := testkit.Must(path.DrawEntry(n.doc, rng))
		p := testkit.Must(path.Draw(n.doc, entry, rng))
		crossed := []keys.ID{entry.ID, p.Exit.ID}
		for _, leg := range p.Legs {
			crossed = append(crossed, leg.Middle.ID)
		}
		crossed = slices.DeleteFunc(crossed, func(id keys.ID) bool { return !inSubnet[id] })
		if len(crossed) > 1 {
			t.Fatalf("a path crosses the subnet %d times", len(crossed))
		}
	}
	for id := range inSubnet {
		exits += float64(n.doc.Lookup(id).Weight(consensus.Exit)) / float64(n.doc.Pools().Exits.Total())
	}
	if exits > 0.2525 {
		t.Errorf("the subnet has %.3f of the exit weight", exits)
	}
}

func TestFastEndsLeaveFourMiddlesToThemselves(t *testing.T) {
	n := newNetwork()
	entry := n.add(1000, true, false)
	n.add(1000, false, true)
	capacities := []float64{2, 5, 20, 50}
	for _, mbit := range capacities {
		n.add(mbit, false, false)
	}
	n.run(t, 3)
	p, err := path.Draw(n.doc, *n.doc.Lookup(entry.ID), rand.New(rand.NewPCG(1, 2)))
	if err != nil || len(p.Legs) != 4 {
		t.Fatalf("drew %d legs: %v", len(p.Legs), err)
	}
	for i, leg := range p.Legs {
		if want := 1000 * capacities[i] / 77; math.Abs(float64(leg.Share)/want-1) > 0.1 {
			t.Errorf("the %v Mbit/s middle has a share of %d", capacities[i], leg.Share)
		}
	}
}

// The networks are those that scenarios are generated with: scarce exits, and a few very fast relays.
func TestSmallNetworksCarryMostOfTheirExitCapacity(t *testing.T) {
	for _, size := range []int{12, 30, 60, 200} {
		n, rng := newNetwork(), rand.New(rand.NewPCG(1, 2))
		var exitKbit float64
		for rank := range size {
			z := math.Sqrt2 * math.Erfinv(1-2*(float64(rank)+0.5)/float64(size))
			if r := n.add(max(1, 9*math.Exp(1.5*z)), rank < size/2, rank%4 == 1); r.WillExit {
				exitKbit += float64(r.kbit)
			}
		}
		n.run(t, 3)
		const draws = 50_000
		load := map[keys.ID]float64{}
		for range draws {
			entry, _ := path.DrawEntry(n.doc, rng)
			p, err := path.Draw(n.doc, entry, rng)
			if err != nil || len(p.Legs) != 4 {
				t.Fatalf("%d relays: drew %d legs: %v", size, len(p.Legs), err)
			}
			rate := 0.9 * exitKbit / draws
			load[entry.ID] += rate
			load[p.Exit.ID] += rate
			for _, leg := range p.Legs {
				load[leg.Middle.ID] += rate * float64(leg.Share) / 1000
			}
		}
		var busiest [3]float64
		for _, r := range n.doc.Relays {
			busiest[r.Side] = max(busiest[r.Side], load[r.ID]/float64(r.CapacityKbit))
			if r.Side == consensus.Exit && r.EndWeight > 0 && (r.MiddleWeight > 0 || r.CapacityKbit < 2500) {
				t.Errorf("%d relays: an exit is %+v", size, r)
			}
		}
		if t.Logf("%d relays: busiest middle, entry and exit %.2f", size, busiest); max(busiest[0], busiest[1], busiest[2]) > 1 {
			t.Error("a relay is overloaded")
		}
	}
}

func TestSlowEndsKeepAReserve(t *testing.T) {
	n := newNetwork()
	n.add(1000, true, false)
	n.add(1000, false, false)
	want := map[*testRelay]uint32{}
	for mbit, weight := range map[float64]uint32{8: 4000, 12: 8000, 18: 16_000, 170: 170_000} {
		want[n.add(mbit, false, true)] = weight
	}
	n.run(t, 1)
	for r, weight := range want {
		if got := n.doc.Lookup(r.ID).EndWeight; got != weight {
			t.Errorf("an exit of %d kbit/s has %d, want %d", r.kbit, got, weight)
		}
	}
}
