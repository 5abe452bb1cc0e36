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

func TestRestsMoveAUserOnceInAGuardsLife(t *testing.T) {
	file, began := filepath.Join(t.TempDir(), "entry.json"), time.Now()
	// keeps starts the user again, gives it a new entry, and lists that without weight.
	keeps := func(side consensus.Side, after time.Duration) (kept bool) {
		c := New(Config{Socket: testkit.Must(udp.Listen(netip.MustParseAddrPort("127.0.0.1:0")))})
		defer c.Close()
		u, entry := testkit.Must(c.NewUser(file)), consensus.Relay{ID: keys.Generate().ID(), Side: side}
		c.locked(func() {
			u.guards = nil
			u.addGuard(entry, began.Add(after))
			listed, _ := u.listedGuards(&consensus.Document{Relays: []consensus.Relay{entry}}, began.Add(after))
			kept = len(listed) > 0
		})
		return kept
	}
	if keeps(consensus.Entry, 0) {
		t.Error("it stayed through its first rest")
	}
	if !keeps(consensus.Entry, guardLife-time.Hour) {
		t.Error("a second rest moved it")
	}
	if keeps(consensus.MiddleOnly, guardLife-time.Hour) {
		t.Error("it kept a relay that is no entry")
	}
	if keeps(consensus.Entry, guardLife+time.Hour) {
		t.Error("it never moved again")
	}
}
