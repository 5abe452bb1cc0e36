package udp

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheKernelMayNotFragmentADatagram(t *testing.T) {
	for _, addr := range []netip.AddrPort{{}, netip.MustParseAddrPort("127.0.0.1:0")} {
		s, err := open(addr)
		if err != nil {
			t.Fatal(err)
		}
		_ = s.raw.Control(func(fd uintptr) {
			if mode, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER); mode != unix.IP_PMTUDISC_PROBE {
				t.Errorf("%v: IPv4 has mode %d, %v", addr, mode, err)
			}
			if mode, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER); !s.ipv4 && mode != unix.IPV6_PMTUDISC_PROBE {
				t.Errorf("%v: IPv6 has mode %d, %v", addr, mode, err)
			}
		})
		_ = s.Close()
	}
}
