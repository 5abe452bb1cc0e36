//go:build !linux

package relay

import (
	"context"
	"net/netip"
)

// PortIsVacant is always false, since only Linux shows enough of a refusal to tell a true one.
func PortIsVacant(context.Context, netip.AddrPort) bool { return false }
