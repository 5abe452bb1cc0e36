package relay

import (
	"net/netip"
	"strings"
	"testing"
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
			if mayConnect(addr, nil) != want || mayConnect(addr, allowed) != (want || allowed[0].Contains(addr.Unmap())) {
				t.Errorf("%s: %v by default, %v with %v", text, mayConnect(addr, nil), mayConnect(addr, allowed), allowed)
			}
		}
	}
}
