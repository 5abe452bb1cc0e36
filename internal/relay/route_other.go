//go:build !linux

package relay

import (
	"net/netip"
	"slices"
)

func routedHere(to netip.AddrPort) (bool, error) {
	own, err := OwnAddresses()
	return slices.Contains(own, to.Addr()), err
}
