package relayd

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/relay"
	"lanternpost/internal/transport/tcp"
)

const lookupTimeout = 10 * time.Second

// findAddress returns the address to publish, for a relay that listens on bound.
func findAddress(ctx context.Context, configured string, bound netip.AddrPort, authorities []consensus.Authority) (netip.AddrPort, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	switch {
	case configured != "":
		return resolve(ctx, configured)
	case bound.Addr().IsValid() && !bound.Addr().IsUnspecified():
		return bound, nil
	}
	var err error
	for _, authority := range authorities {
		var source netip.Addr
		if source, err = sourceFor(ctx, authority.Address); err == nil {
			return netip.AddrPortFrom(source, bound.Port()), nil
		}
	}
	return netip.AddrPort{}, fmt.Errorf("no route to any authority: %w", err)
}

// resolve prefers IPv4, which more clients have, and picks alike each time. It passes over a loopback address
// that a hosts file gives beside the real one.
func resolve(ctx context.Context, address string) (netip.AddrPort, error) {
	host, port, err := network.SplitAddress(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	addrs, err := tcp.LookUp(ctx, "ip", host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	for i := range addrs {
		addrs[i] = addrs[i].Unmap()
	}
	if outer := slices.DeleteFunc(slices.Clone(addrs), netip.Addr.IsLoopback); len(outer) > 0 {
		addrs = outer
	}
	return netip.AddrPortFrom(slices.MinFunc(addrs, netip.Addr.Compare), port), nil
}

// sourceFor asks the kernel which local address leads to a host. It sends nothing.
func sourceFor(ctx context.Context, address string) (netip.Addr, error) {
	target, err := resolve(ctx, address)
	if err != nil {
		return netip.Addr{}, err
	}
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(target))
	if err != nil {
		return netip.Addr{}, err
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), nil
}

// behindNAT reports whether a relay would publish an address that it found, and that is not public.
func behindNAT(cfg Config, address netip.AddrPort) bool {
	return cfg.Address == "" && !network.Public(address.Addr()) && !address.Addr().IsLoopback()
}

// isOwnName reports whether an address has a name that is not meant to be loopback.
func isOwnName(address string) bool {
	host, _, err := network.SplitAddress(address)
	_, notLiteral := netip.ParseAddr(host)
	return err == nil && notLiteral != nil && !strings.HasSuffix("."+strings.ToLower(strings.TrimSuffix(host, ".")), ".localhost")
}

// addressProblems says why others may not reach a relay at the addresses that it would publish.
func addressProblems(cfg Config, address netip.AddrPort) (problems []string) {
	bound, _ := parseListen(cfg.Listen)
	switch {
	case behindNAT(cfg, address):
		problems = append(problems, "the address is private; behind NAT, set `address` to the router's and forward the port")
	case address.Addr().IsLoopback() && isOwnName(cfg.Address):
		problems = append(problems, "this machine takes the name in `address` for a loopback address, probably from /etc/hosts, and no other can reach that; give the public address itself")
	case address.Addr().IsLoopback():
	case !network.Public(address.Addr()):
		problems = append(problems, "`address` is private, which only a private network lists; set it to the router's public address")
	case bound.Addr().IsLoopback():
		problems = append(problems, "`listen` is a loopback address, which nothing from outside reaches; set it to \":port\"")
	}
	address6, err := netip.ParseAddrPort(cfg.Address6)
	if own, listErr := relay.OwnAddresses(); err == nil && listErr == nil && !slices.Contains(own, address6.Addr()) {
		problems = append(problems, "`address6` is none of this machine's addresses; correct it, unless a router forwards it")
	}
	return problems
}

// localAddress is where this machine reaches a socket that is bound to bound.
func localAddress(bound netip.AddrPort) netip.AddrPort {
	if bound.Addr().IsUnspecified() { // such a socket serves both families
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), bound.Port())
	}
	return bound
}
