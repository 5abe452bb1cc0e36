package health

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// document has 15 equal relays, each in a subnet of its own: middles, entries and exits in turn.
func document(change func(i int, r *consensus.Relay)) *consensus.Document {
	relays := make([]consensus.Relay, 15)
	for i := range relays {
		r := &relays[i]
		r.ID, r.Side, r.Addr = keys.ID{byte(i)}, consensus.Side(i%3), netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(i), 0, 1}), 443)
		if r.Side == consensus.MiddleOnly {
			r.MiddleWeight = 1000
		} else {
			r.EndWeight = 1000
		}
		change(i, r)
	}
	return &consensus.Document{Relays: relays, Destinations: []string{"inbox.example:7400"}, TierShares: consensus.TierSharesOf(relays)}
}

func TestEachCauseOfNoPathIsNamed(t *testing.T) {
	without := func(side consensus.Side) func(int, *consensus.Relay) {
		return func(_ int, r *consensus.Relay) {
			if r.Side == side {
				r.EndWeight, r.MiddleWeight = 0, 0
			}
		}
	}
	for _, test := range []struct {
		want   string
		change func(int, *consensus.Relay)
	}{
		{"", func(int, *consensus.Relay) {}},
		{"", func(i int, r *consensus.Relay) { r.Subnet = uint32(1 + max(i-12, 0)) }}, // the last three alone
		{"as an entry", without(consensus.Entry)},
		{"as a middle", without(consensus.MiddleOnly)},
		{"as an exit", without(consensus.Exit)},
		{"shared_subnets", func(_ int, r *consensus.Relay) { r.Subnet = 1 }},
		{"shared_subnets", func(i int, r *consensus.Relay) { r.Subnet = uint32(1 + i%2) }},
		{"other operators", func(_ int, r *consensus.Relay) { r.Family = 1 }},
	} {
		if got := NoPath(document(test.change)); !strings.Contains(got, test.want) || (got == "") != (test.want == "") {
			t.Errorf("got %q, want %q", got, test.want)
		}
	}
}

func TestLargeHoldersAreNamed(t *testing.T) {
	if even := Concentrations(document(func(int, *consensus.Relay) {})); even != nil {
		t.Errorf("an even network has %v", even)
	}
	got := fmt.Sprint(Concentrations(document(func(i int, r *consensus.Relay) {
		switch i {
		case 1:
			r.EndWeight = 4000
		case 0, 3:
			r.Family = 7
		case 2, 5, 8:
			r.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{12, 0, byte(i), 1}), 443)
		}
	})))
	if want := fmt.Sprintf("[{entry relay %s 1 0.5} {middle family 7 2 0.4} {exit subnet 12.0.0.0/16 3 0.6}]", keys.ID{1}); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
