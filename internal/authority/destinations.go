package authority

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/transport/tcp"
)

var errPrivateDestination = errors.New("the destination is at a private address")

// plainDestinations returns those that name a single host and port.
func plainDestinations(all []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(d string) bool { return strings.ContainsAny(d, "*/") })
}

// hostPorts returns what exits must connect to, each once and in its plain spelling.
func hostPorts(destinations []string) (list []string) {
	for _, destination := range destinations {
		if destination = plainSpelling(destination); !slices.Contains(list, destination) {
			list = append(list, destination)
		}
	}
	return list
}

// A name's last label is not all digits, so a mistyped address is no name.
var hostName = regexp.MustCompile(`^(\*|([\w-]+\.)*[\w-]*[a-zA-Z][\w-]*\.?)$`)

// checkHosts finds a destination that can match nothing which an exit is asked for.
// It is no part of validate, since an authority must still start with a charter that has one.
func (r Rules) checkHosts() error {
	for _, destination := range r.Destinations {
		host, _, splitErr := net.SplitHostPort(destination)
		_, addrErr := netip.ParseAddr(host)
		prefix, prefixErr := netip.ParsePrefix(host)
		if splitErr == nil && addrErr != nil && (prefixErr != nil || prefix.Addr().Is4In6()) && !hostName.MatchString(host) {
			return fmt.Errorf("destination %q can match nothing; its host must be a name in ASCII (an international one in its xn-- form), an IP address, a prefix or * alone", destination)
		}
	}
	return nil
}

// destinationDialer keeps whoever controls a destination's name from pointing this machine at its own network.
func (r Rules) destinationDialer(dial fetch.Dial) fetch.Dial {
	return func(ctx context.Context, protocol, destination string) (net.Conn, error) {
		host, port, _ := net.SplitHostPort(destination)
		addrs, err := tcp.LookUp(ctx, "ip", host)
		if err != nil {
			return nil, err
		}
		return tcp.RaceAmong(ctx, addrs, func(ctx context.Context, addr netip.Addr) (net.Conn, error) {
			if !r.PrivateNetwork && !network.Public(addr) {
				return nil, errPrivateDestination
			}
			return dial(ctx, protocol, net.JoinHostPort(addr.Unmap().String(), port))
		})
	}
}
