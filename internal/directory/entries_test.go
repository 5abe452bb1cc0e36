package directory

import (
	"encoding/binary"
	"net/netip"
	"testing"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// manyEntries lists 2,000 entries, of which three listen on port 443 and none has IPv6.
func manyEntries() *consensus.Document {
	doc := &consensus.Document{StandInSeed: [32]byte{1}}
	for i := range 2000 {
		r := consensus.Relay{Side: consensus.Entry, EndWeight: 1000, StandInWeight: 1000, Addr: netip.MustParseAddrPort("192.0.2.1:8443")}
		if binary.BigEndian.PutUint32(r.ID[:], uint32(i)); i%700 == 1 {
			r.Addr = netip.MustParseAddrPort("192.0.2.1:443")
		}
		doc.Relays = append(doc.Relays, r)
	}
	return doc
}

func TestSparesAmongManyEntriesTakeFewLooksAtEach(t *testing.T) {
	doc, looks := manyEntries(), 0
	spares := RestrictedSpares(doc, func(fits func(*consensus.Relay) bool) (consensus.Relay, error) {
		return path.StandInsOf(doc, &doc.Relays[0]).Spare(func(r *consensus.Relay) bool { looks++; return fits(r) })
	}, nil)
	if len(spares) != 2 || spares[0].ID == spares[1].ID || spares[0].Addr.Port() != 443 || spares[1].Addr.Port() != 443 {
		t.Errorf("the spares are %v", spares)
	}
	if looks > 8*len(doc.Relays) {
		t.Errorf("%d looks at %d entries", looks, len(doc.Relays))
	}
}

func BenchmarkRestrictedSpares(b *testing.B) {
	doc := manyEntries()
	for b.Loop() {
		RestrictedSpares(doc, path.StandInsOf(doc, &doc.Relays[0]).Spare, nil)
	}
}
