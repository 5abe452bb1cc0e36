//go:build !linux

package routing

import (
	"errors"
	"net/netip"
)

// To returns errors.ErrUnsupported.
func To(netip.AddrPort, byte) (Route, error) { return Route{}, errors.ErrUnsupported }
