package check

import (
	"net/netip"
	"slices"
	"testing"

	"lanternpost/internal/directory/consensus"
)

// Only runs as root show the checker real documents, so a change of their format would otherwise pass unseen.
func TestTheAuthoritiesFormatIsRead(t *testing.T) {
	issued := &consensus.Document{Epoch: 1, Relays: []consensus.Relay{{
		Addr: netip.MustParseAddrPort("192.0.2.1:1"), Side: consensus.Entry, CapacityKbit: 4, EndWeight: 3, MiddleWeight: 2, StandInWeight: 1,
	}}}
	header, body := consensus.SignedHeader{Header: issued.Header()}.Encode(), issued.Encode()
	d, err := parseItem(slices.Concat([]byte{0, byte(len(header))}, header, []byte{0, 0, 0, byte(len(body))}, body))
	if want := (relay{entry, false, 4, [3]uint64{2, 3, 0}}); err != nil || d.relays[[32]byte{}] != want {
		t.Errorf("got %+v, %v", d.relays, err)
	}
}
