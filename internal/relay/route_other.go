//go:build !linux

package relay

import (
	"net/netip"
	"slices"
)

func routedHere(addr netip.Addr) (bool, error) {
	own, err := OwnAddresses()
	return slices.Contains(own, addr), err
}
