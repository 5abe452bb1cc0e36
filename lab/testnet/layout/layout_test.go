package layout

import (
	"net/netip"
	"testing"
	"time"

	"lanternpost/lab/scenario"
)

func TestRelaysAtPublicAddressesAreNamedAsWitnesses(t *testing.T) {
	for address, want := range map[string]int{"10.0.0.2:1": 0, "203.0.113.1:1": 1} {
		n := New(1, []Node{
			{Host: scenario.Host{Name: "authority0", Kind: scenario.Authority}, Addr: netip.MustParseAddrPort("10.0.0.1:1")},
			{Host: scenario.Host{Name: "relay0", Kind: scenario.Relay}, Addr: netip.MustParseAddrPort(address)},
		}, time.Minute)
		n.Allow(netip.MustParseAddr("10.0.0.3"), "1")
		if charter, err := n.Charter(); err != nil || len(charter.Witnesses) != want {
			t.Errorf("a relay at %s gives the witnesses %v: %v", address, charter.Witnesses, err)
		}
	}
}
