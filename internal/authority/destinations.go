package authority

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/relay"
)

var errPrivateDestination = errors.New("the destination is at a private address")

// pickDestination returns one that names a single host and port, or "".
func pickDestination(doc *consensus.Document) string {
	if doc == nil {
		return ""
	}
	concrete := plainDestinations(doc.Destinations)
	if len(concrete) == 0 {
		return ""
	}
	return concrete[rand.IntN(len(concrete))]
}

func plainDestinations(all []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(d string) bool { return strings.ContainsAny(d, "*/") })
}

// destinationDialer keeps whoever controls a destination's name from pointing this machine at its own network.
func (r Rules) destinationDialer(dial fetch.Dial) fetch.Dial {
	return func(ctx context.Context, network, destination string) (conn net.Conn, err error) {
		host, port, _ := net.SplitHostPort(destination)
		addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		for _, addr := range addrs {
			if !r.PrivateNetwork && !relay.Public(addr) {
				err = errPrivateDestination
				continue
			}
			conn, err = dial(ctx, network, net.JoinHostPort(addr.Unmap().String(), port))
			if err == nil {
				break
			}
		}
		return conn, err
	}
}
