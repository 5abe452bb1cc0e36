package path

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

func TestEndsAreDrawnByWeightAlone(t *testing.T) {
	relays := []consensus.Relay{middle(0, 1000)}
	for _, side := range []consensus.Side{consensus.Entry, consensus.Exit} {
		for _, weight := range []uint32{0, 1000, 3000, 6000} {
			relays = append(relays, consensus.Relay{Side: side, EndWeight: weight, CapacityKbit: 100_000 - weight})
		}
	}
	const draws = 50_000
	d, rng, drawn := network(relays...), rand.New(rand.NewPCG(1, 2)), map[keys.ID]float64{}
	for range draws {
		entry, _ := DrawEntry(d, rng)
		p, err := Draw(d, entry, rng)
		if err != nil {
			t.Fatal(err)
		}
		drawn[entry.ID]++
		drawn[p.Exit.ID]++
	}
	for _, r := range d.Relays[3:] {
		if want := draws * float64(r.EndWeight) / 10_000; math.Abs(drawn[r.ID]-want) > want/20 {
			t.Errorf("an %v of weight %d was drawn %v times, want %v", r.Side, r.EndWeight, drawn[r.ID], want)
		}
	}
}

// TestPathsKeepTheRules asks the consensus which relays are related, so this says which must be.
func TestAnExitNeverSharesTheEntrysFamilyOrSubnet(t *testing.T) {
	for _, test := range []struct {
		entry, exit string
		family      uint32
		related     bool
	}{
		{"192.0.2.1", "192.0.200.9", 0, true},
		{"192.0.2.1", "::ffff:192.0.9.9", 0, true},
		{"2001:db8:1::1", "2001:db8:ffff::1", 0, true},
		{"192.0.2.1", "203.0.113.1", 7, true},
		{"192.0.2.1", "192.1.2.1", 0, false},
		{"2001:db8::1", "2001:db9::1", 0, false},
	} {
		d := network(middle(0, 1000))
		for i, address := range []string{test.entry, test.exit} {
			d.Relays[i].Subnet, d.Relays[i].Family = consensus.SubnetOf(netip.MustParseAddr(address)), test.family
		}
		if _, err := Draw(d, d.Relays[0], rand.New(rand.NewPCG(1, 2))); (err != nil) != test.related {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}
