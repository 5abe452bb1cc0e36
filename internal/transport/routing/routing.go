// Package routing asks the system which way it would send a packet. Only Linux says.
package routing

import "net/netip"

// Route is the way to one destination.
type Route struct {
	// Leaves is false if the packet would stay on this machine.
	Leaves    bool
	Interface uint32
	Source    netip.Addr
}
