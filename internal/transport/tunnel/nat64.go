package tunnel

import (
	"context"
	"net"
	"net/netip"
)

// wellKnownPrefix is where most NAT64 gateways are (RFC 6052).
var wellKnownPrefix = netip.MustParsePrefix("64:ff9b::/96")

// FindNAT64 returns the prefix through which an IPv6-only network reaches IPv4, as
// its resolver shows it (RFC 7050), or else the well-known one.
func FindNAT64(ctx context.Context) netip.Prefix {
	answers, _ := net.DefaultResolver.LookupNetIP(ctx, "ip6", "ipv4only.arpa.") // most networks have none
	return prefixOf(answers)
}

func prefixOf(answers []netip.Addr) netip.Prefix {
	for _, answer := range answers {
		for _, bits := range []int{96, 64, 56, 48, 40, 32} {
			prefix := netip.PrefixFrom(answer, bits).Masked()
			for _, last := range []byte{170, 171} {
				if answer.Is6() && !answer.Is4In6() && embed(prefix, netip.AddrFrom4([4]byte{192, 0, 0, last})) == answer {
					return prefix
				}
			}
		}
	}
	return wellKnownPrefix
}

// embed puts an IPv4 address after a prefix, and skips the octet that RFC 6052 reserves.
func embed(prefix netip.Prefix, addr netip.Addr) netip.Addr {
	const reserved = 8
	raw, at := prefix.Addr().As16(), prefix.Bits()/8
	for _, octet := range addr.As4() {
		if at == reserved {
			at++
		}
		raw[at] = octet
		at++
	}
	return netip.AddrFrom16(raw)
}

// translatable reports whether a NAT64 gateway could reach addr.
func translatable(addr netip.Addr) bool {
	return addr.Is4() && addr.IsGlobalUnicast() && !addr.IsPrivate()
}
