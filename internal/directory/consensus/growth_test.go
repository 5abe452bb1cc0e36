package consensus

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
)

func TestCheckSuccessor(t *testing.T) {
	// Forty exits that are also middles. Tier 0 has 10 of them, and tier 1 has 30.
	var relays []Relay
	for i := range 40 {
		relays = append(relays, Relay{
			ID: keys.ID{byte(i)}, Addr: netip.MustParseAddrPort("192.0.2.1:1"), Side: Exit,
			Tier: uint8(min(i/10, 1)), EndWeight: 1000, MiddleWeight: 1000,
		})
	}
	parent := document(relays)
	arrival := func(end, middle uint32) func(*Document) {
		return func(d *Document) {
			d.Relays = append(d.Relays, Relay{ID: keys.ID{99}, Side: Exit, EndWeight: end, MiddleWeight: middle})
		}
	}
	for _, c := range []struct {
		name   string
		change func(*Document)
		want   error
	}{
		{"no change", func(*Document) {}, nil},
		{"a late start", func(d *Document) { d.Start = d.Start.Add(time.Hour) }, nil},
		{"an early start", func(d *Document) { d.Start = d.Start.Add(-time.Millisecond) }, ErrBrokenChain},
		{"a skipped epoch", func(d *Document) { d.Epoch++ }, ErrBrokenChain},
		{"another parent", func(d *Document) { d.Parent[0]++ }, ErrBrokenChain},
		{"a change of side", func(d *Document) { d.Relays[0].Side = Entry }, ErrBrokenChain},
		{"growth at the limit", func(d *Document) { d.Relays[0].EndWeight = 1250 }, nil},
		{"growth past the limit", func(d *Document) { d.Relays[0].EndWeight = 1251 }, ErrGrowth},
		{"half of the relays leave", func(d *Document) { d.Relays = d.Relays[20:] }, nil},
		{"half fall to no weight", func(d *Document) {
			for i := range 20 {
				d.Relays[i].EndWeight = 0
			}
		}, ErrGrowth},
		{"half leave, and another grows", func(d *Document) { d.Relays = d.Relays[20:]; d.Relays[0].EndWeight = 1100 }, ErrGrowth},
		{"a tenth leave, and another grows a little", func(d *Document) { d.Relays = d.Relays[:36]; d.Relays[0].EndWeight = 1100 }, nil},
		{"a tenth leave, and another grows a lot", func(d *Document) { d.Relays = d.Relays[:36]; d.Relays[0].EndWeight = 1200 }, ErrGrowth},
		{"all fall to no weight, for an arrival", func(d *Document) {
			for i := range d.Relays {
				d.Relays[i].EndWeight = 0
			}
			arrival(1000, 0)(d)
		}, ErrGrowth},
		{"half of a tier falls to no weight", func(d *Document) {
			for i := range 5 {
				d.Relays[i].MiddleWeight = 0
			}
		}, ErrGrowth},
		{"the others shrink", func(d *Document) {
			for i := range d.Relays[1:] {
				d.Relays[1+i].EndWeight = 700
			}
		}, ErrGrowth},
		{"a move to a smaller tier", func(d *Document) { d.Relays[39].Tier = 0 }, ErrGrowth},
		{"that move with less weight", func(d *Document) { d.Relays[39].Tier, d.Relays[39].MiddleWeight = 0, 400 }, nil},
		{"a modest arrival", arrival(10_000, 2500), nil},
		{"an arrival that takes over the exits", arrival(10_001, 0), ErrGrowth},
		{"an arrival that takes over a tier", arrival(0, 2501), ErrGrowth},
	} {
		child := successor(parent, slices.Clone(relays))
		c.change(child)
		if err := CheckSuccessor(parent, child); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
}
