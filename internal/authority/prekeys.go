package authority

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/message"
	"lanternpost/internal/relay"
)

const (
	prekeyTimeout = 5 * time.Second
	prekeyFetches = 64 // at once
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// collectPrekeys keeps asking each destination for an inbox's prekey, for the next vote.
func (a *authority) collectPrekeys(ctx context.Context, dial dialFunc) {
	destinations := plainDestinations(a.charter.Destinations)
	for wait := time.Duration(0); pause(ctx, wait, nil); {
		offered := make([][]byte, len(destinations))
		var fetching errgroup.Group
		fetching.SetLimit(prekeyFetches)
		for i, destination := range destinations {
			fetching.Go(func() error {
				prekey, err := a.fetchPrekey(ctx, dial, destination)
				a.logger.Debug("asked for a prekey", "destination", destination, "error", err)
				offered[i] = prekey
				return nil
			})
		}
		_ = fetching.Wait()
		offered = slices.DeleteFunc(offered, func(prekey []byte) bool { return prekey == nil })
		a.prekeys.set(offered[:min(len(offered), consensus.MaxPrekeys)])

		wait = time.Second // the first vote may come at any moment
		if doc := a.tracker.Current(); doc != nil {
			wait = min(max(wait, doc.Length/8), 5*time.Minute)
		}
	}
}

func (a *authority) fetchPrekey(ctx context.Context, dial dialFunc, destination string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, prekeyTimeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(destination)
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	// Whoever controls a destination's name must not point this machine at its own network.
	addrs = slices.DeleteFunc(addrs, func(addr netip.Addr) bool { return !a.charter.PrivateNetwork && !relay.Public(addr) })
	for _, addr := range addrs {
		var conn net.Conn
		if conn, err = dial(ctx, "tcp", net.JoinHostPort(addr.Unmap().String(), port)); err == nil {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			return message.FetchPrekey(conn, a.log.Now())
		}
	}
	return nil, err
}
