package relaycmd

import (
	"net/netip"
	"testing"

	"lanternpost/internal/directory/consensus"
)

func TestABridgeKnowsTheEntriesOfTwoEpochs(t *testing.T) {
	at := func(port uint64) netip.AddrPort {
		return netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(port))
	}
	var entries listedEntries
	for _, epoch := range []uint64{1, 2, 3, 3} {
		entries.add(&consensus.Document{Epoch: epoch, Relays: []consensus.Relay{
			{Side: consensus.Entry, Addr: at(epoch)}, {Side: consensus.Exit, Addr: at(8)}, {Side: consensus.MiddleOnly, Addr: at(9)},
		}})
	}
	for port := range uint64(10) {
		if got := entries.has(at(port)); got != (port == 2 || port == 3) {
			t.Errorf("port %d: %v", port, got)
		}
	}
}
