package client

import (
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/transport/udp"
)

func TestEntryWithoutWeightMovesAUserOnceInAGuardsLife(t *testing.T) {
	file, began := filepath.Join(t.TempDir(), "entry.json"), time.Now()
	// keeps starts the user again, gives it a new entry, and lists that without weight.
	keeps := func(side consensus.Side, after time.Duration) (kept bool) {
		c := New(Config{Socket: testkit.Must(udp.Listen(netip.MustParseAddrPort("127.0.0.1:0")))})
		defer c.Close()
		u, entry := testkit.Must(c.NewUser(file)), consensus.Relay{ID: keys.Generate().ID(), Side: side}
		c.locked(func() {
			u.guards = nil
			doc := &consensus.Document{Start: began.Add(after), Relays: []consensus.Relay{entry}}
			u.addGuard(entry, doc)
			kept = len(u.listedGuards(doc)) > 0
		})
		return kept
	}
	if keeps(consensus.Entry, 0) {
		t.Error("it stayed with the first entry that had no weight")
	}
	if !keeps(consensus.Entry, guardLife-time.Hour) {
		t.Error("a second one moved it")
	}
	if keeps(consensus.MiddleOnly, guardLife-time.Hour) {
		t.Error("it kept a relay that is no entry")
	}
	if keeps(consensus.Entry, guardLife+time.Hour) {
		t.Error("it never moved again")
	}
}
