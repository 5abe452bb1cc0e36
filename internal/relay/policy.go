package relay

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
)

// refuseUnlisted answers for a destination that doc does not allow. Only the consensus in force speaks for
// the network, so an exit whose own has run out, or is older than the epoch that was named, takes the blame.
func (r *Relay) refuseUnlisted(doc *consensus.Document, named uint64) reason.Code {
	if named > doc.Epoch || r.config.Directory.Now().Sub(doc.Start) >= doc.Length {
		r.stats.Refusals.Unable++
		return reason.ExitUnable
	}
	r.stats.Refusals.NotAllowed++
	return reason.NotAllowed
}

// MayConnect reports whether an exit may connect to addr: if the operator allows it,
// or if it is public and none of the exit's own, which lie behind its firewall.
func MayConnect(addr netip.Addr, own []netip.Addr, allowed []netip.Prefix) bool {
	addr = addr.Unmap().WithZone("")
	return network.Within(allowed, addr) || network.Public(addr) && !slices.Contains(own, addr)
}

// OwnAddresses returns this machine's addresses, and those that a relay publishes, which may be its router's.
func OwnAddresses(published ...netip.AddrPort) ([]netip.Addr, error) {
	local, err := net.InterfaceAddrs()
	var own []netip.Addr
	for _, addr := range local {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			own = append(own, prefix.Addr().Unmap())
		}
	}
	for _, addr := range published {
		own = append(own, addr.Addr().Unmap())
	}
	return own, err
}

// isLocal reports whether an address may be this machine's. Sandboxes often forbid asking for
// its route, and then an address counts as local unless it cannot be bound. The error is a shortage that leaves it unknown.
func isLocal(to netip.AddrPort, routedHere func(netip.AddrPort) (bool, error)) (bool, error) {
	if local, err := routedHere(to); err == nil {
		return local, nil
	}
	probe, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(to.Addr(), 0)))
	if err == nil {
		_ = probe.Close()
	} else if isAny(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOBUFS, syscall.ENOMEM) {
		return true, err
	}
	return !errors.Is(err, syscall.EADDRNOTAVAIL), nil
}

// checkAddress returns the check of each address that a destination resolves to. It runs without the lock.
func (r *Relay) checkAddress(destination string) func(_, address string, _ syscall.RawConn) error {
	return func(_, address string, _ syscall.RawConn) error {
		to, err := netip.ParseAddrPort(address)
		if err != nil {
			return reason.NotAllowed
		}
		var own []netip.Addr
		// A service that the consensus names by IP address and port may share the exit's machine.
		if doc := r.config.Directory.Current(); doc == nil || address != destination || !slices.Contains(doc.Destinations, address) {
			if self := r.config.Directory.Lookup(r.responder.ID); self != nil {
				own = []netip.Addr{self.Addr.Addr().Unmap(), self.Addr6.Addr()}
			}
			if addr := to.Addr().Unmap().WithZone(""); network.Public(addr) {
				local, err := isLocal(netip.AddrPortFrom(addr, to.Port()), routedHere)
				if err != nil {
					return err
				}
				if local {
					own = append(own, addr)
				}
			}
		}
		if !MayConnect(to.Addr(), own, r.config.AllowPrivate) {
			return reason.NotAllowed
		}
		return nil
	}
}
