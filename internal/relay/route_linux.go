package relay

import (
	"net/netip"
	"syscall"

	"lanternpost/internal/transport/routing"
)

// routedHere asks the kernel whether it would deliver a TCP connection to this machine. A local route makes
// it do so for a whole prefix, which no list of addresses shows.
func routedHere(to netip.AddrPort) (bool, error) {
	route, err := routing.To(to, syscall.IPPROTO_TCP)
	return err == nil && !route.Leaves, err
}
