package tcp

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// attemptGap is the Connection Attempt Delay of RFC 8305.
const attemptGap = 250 * time.Millisecond

// Race dials as dialer would, but tries a name's next address once one has been silent for a moment.
// A net.Dialer does that only between the two families, and otherwise waits for seconds.
func Race(ctx context.Context, dialer *net.Dialer, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, notLiteral := netip.ParseAddr(host); err != nil || host == "" || notLiteral == nil {
		return dialer.DialContext(ctx, network, address)
	}
	lookUp := func(ctx context.Context, family string) ([]netip.Addr, error) {
		found, err := dialer.Resolver.LookupNetIP(ctx, family, host)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		return found, nil
	}
	return dialName(ctx, strings.Replace(network, "tcp", "ip", 1), lookUp, func(ctx context.Context, to netip.Addr) (net.Conn, error) {
		return dialer.DialContext(ctx, network, net.JoinHostPort(to.Unmap().String(), port))
	})
}

// dialName asks for each family alone while the answer for both is late, since some resolvers ignore the questions for one.
func dialName(ctx context.Context, family string, lookUp func(context.Context, string) ([]netip.Addr, error), dial func(context.Context, netip.Addr) (net.Conn, error)) (net.Conn, error) {
	questions := []string{family}
	if family == "ip" {
		questions = append(questions, "ip4", "ip6")
	}
	var answered atomic.Bool
	return firstToAnswer(ctx, questions, func(ctx context.Context, question string) (net.Conn, error) {
		if answered.Load() {
			return nil, context.Canceled
		}
		found, err := lookUp(ctx, question)
		if question == family {
			answered.Store(true)
		}
		if err != nil {
			return nil, err
		}
		return firstToAnswer(ctx, otherFamilySecond(found), dial)
	})
}

// otherFamilySecond keeps a family that is broken altogether from costing a gap for each of its addresses.
func otherFamilySecond(found []netip.Addr) []netip.Addr {
	if i := slices.IndexFunc(found, func(a netip.Addr) bool { return a.Unmap().Is4() != found[0].Unmap().Is4() }); i > 1 {
		return slices.Concat(found[:1], found[i:i+1], found[1:i], found[i+1:])
	}
	return found
}

// firstToAnswer returns the first connection that is made, or else the first address's error.
func firstToAnswer[Address any](ctx context.Context, addresses []Address, dial func(context.Context, Address) (net.Conn, error)) (winner net.Conn, _ error) {
	type outcome struct {
		conn  net.Conn
		place int
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	errs, outcomes := make([]error, len(addresses)), make(chan outcome)
	for begun, ended := 0, 0; ended < begun || winner == nil && begun < len(addresses); {
		var gap <-chan time.Time
		if place := begun; winner == nil && place < len(addresses) {
			begun, gap = begun+1, time.After(attemptGap)
			go func() {
				conn, err := dial(ctx, addresses[place])
				errs[place] = err
				outcomes <- outcome{conn, place}
			}()
		}
		select {
		case <-gap:
		case o := <-outcomes:
			if ended++; errs[o.place] == nil && winner != nil {
				_ = o.conn.Close()
			} else if errs[o.place] == nil {
				winner = o.conn
				cancel()
			}
		}
	}
	if winner != nil {
		return winner, nil
	}
	return nil, cmp.Or(errs...)
}
