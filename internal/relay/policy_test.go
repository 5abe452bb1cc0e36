package relay

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

func TestExitConnectsOnlyToPublicOrAllowedAddresses(t *testing.T) {
	const public = "192.0.2.1 203.0.113.9 2001:db8::1 ::ffff:192.0.2.1"
	const private = `127.0.0.1 127.9.9.9 0.0.0.0 0.1.2.3 10.0.0.1 172.16.0.1 192.168.1.1 169.254.1.1 100.64.0.1
		192.0.0.8 198.18.0.1 224.0.0.1 240.0.0.1 255.255.255.255 :: ::1 fe80::1 fe80::1%eth0 fc00::1 fec0::1 ff02::1
		::ffff:127.0.0.1 ::ffff:10.0.0.1 ::10.0.0.1 64:ff9b::10.0.0.1 2002:a00:1::1 2001::1`
	allowed := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}
	for want, list := range map[bool]string{true: public, false: private} {
		for _, text := range strings.Fields(list) {
			addr := netip.MustParseAddr(text)
			if MayConnect(addr, nil, nil) != want || MayConnect(addr, nil, allowed) != (want || allowed[0].Contains(addr.Unmap())) {
				t.Errorf("%s: %v by default, %v with %v", text, MayConnect(addr, nil, nil), MayConnect(addr, nil, allowed), allowed)
			}
		}
	}
}

func TestExitDoesNotConnectToItself(t *testing.T) {
	self := consensus.Relay{ID: keys.ID{1}, Addr: netip.MustParseAddrPort("203.0.113.9:8443"), Addr6: netip.MustParseAddrPort("[2001:db8::9]:8443")}
	r := &Relay{config: Config{Directory: directory.Fixed(&consensus.Document{
		Relays: []consensus.Relay{self}, Destinations: []string{"*:22", "203.0.113.9:*", "tips.test:7500", "203.0.113.9:7400"},
	})}}
	r.responder.ID = self.ID
	for _, test := range []struct {
		destination, resolved string
		allowed               bool
	}{
		{"203.0.113.10:22", "203.0.113.10:22", true},
		{"203.0.113.9:22", "203.0.113.9:22", false},
		{"[::ffff:203.0.113.9]:22", "[::ffff:203.0.113.9]:22", false},
		{"[2001:db8::9]:22", "[2001:db8::9]:22", false},
		{"tips.test:7500", "203.0.113.9:7500", false},
		{"203.0.113.9:7400", "203.0.113.9:7400", true},
	} {
		if err := r.checkAddress(test.destination)("tcp", test.resolved, nil); (err == nil) != test.allowed {
			t.Errorf("%s at %s: %v", test.destination, test.resolved, err)
		}
	}
	r.config.AllowPrivate = []netip.Prefix{netip.MustParsePrefix("203.0.113.9/32")}
	if err := r.checkAddress("tips.test:7500")("tcp", "203.0.113.9:7500", nil); err != nil {
		t.Errorf("with the operator's leave: %v", err)
	}
	if own, err := OwnAddresses(); err != nil || !slices.Contains(own, netip.MustParseAddr("127.0.0.1")) {
		t.Errorf("the machine's addresses are %v: %v", own, err)
	}
}
