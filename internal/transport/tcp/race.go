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
// The dialer's timeout leaves out the look-up, which takes 5 s on a machine whose first resolver is down.
func Race(ctx context.Context, dialer *net.Dialer, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, notLiteral := netip.ParseAddr(host); err != nil || host == "" || notLiteral == nil {
		return dialer.DialContext(ctx, network, address)
	}
	lookUp := func(ctx context.Context, family string) ([]netip.Addr, error) {
		found, err := cmp.Or(dialer.Resolver, net.DefaultResolver).LookupNetIP(ctx, family, host)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		return found, nil
	}
	return dialName(ctx, strings.Replace(network, "tcp", "ip", 1), lookUp, func(ctx context.Context, to netip.Addr) (net.Conn, error) {
		return dialer.DialContext(ctx, network, net.JoinHostPort(to.Unmap().String(), port))
	})
}

// LookUp is the default resolver's LookupNetIP, but does not wait for a family whose questions are ignored.
func LookUp(ctx context.Context, family, host string) ([]netip.Addr, error) {
	lookUp := func(ctx context.Context, family string) ([]netip.Addr, error) {
		return net.DefaultResolver.LookupNetIP(ctx, family, host)
	}
	return useName(ctx, family, lookUp, func(_ context.Context, found []netip.Addr) ([]netip.Addr, error) { return found, nil })
}

// RaceAmong is Race for addresses that have been looked up.
func RaceAmong(ctx context.Context, found []netip.Addr, dial func(context.Context, netip.Addr) (net.Conn, error)) (net.Conn, error) {
	return firstToAnswer(ctx, otherFamilySecond(found), dial)
}

func dialName(ctx context.Context, family string, lookUp func(context.Context, string) ([]netip.Addr, error), dial func(context.Context, netip.Addr) (net.Conn, error)) (net.Conn, error) {
	return useName(ctx, family, lookUp, func(ctx context.Context, found []netip.Addr) (net.Conn, error) { return RaceAmong(ctx, found, dial) })
}

// useName asks for each family alone while the answer for both is late, since some resolvers ignore the questions for one.
func useName[Result any](ctx context.Context, family string, lookUp func(context.Context, string) ([]netip.Addr, error), use func(context.Context, []netip.Addr) (Result, error)) (Result, error) {
	questions := []string{family}
	if family == "ip" {
		questions = append(questions, "ip4", "ip6")
	}
	var answered atomic.Bool
	return firstToAnswer(ctx, questions, func(ctx context.Context, question string) (none Result, _ error) {
		if answered.Load() {
			return none, context.Canceled
		}
		found, err := lookUp(ctx, question)
		if question == family {
			answered.Store(true)
		}
		if err != nil {
			return none, err
		}
		return use(ctx, found)
	})
}

// otherFamilySecond keeps a family that is broken altogether from costing a gap for each of its addresses.
func otherFamilySecond(found []netip.Addr) []netip.Addr {
	if i := slices.IndexFunc(found, func(a netip.Addr) bool { return a.Unmap().Is4() != found[0].Unmap().Is4() }); i > 1 {
		return slices.Concat(found[:1], found[i:i+1], found[1:i], found[i+1:])
	}
	return found
}

// firstToAnswer returns the first result, or else the first address's error. It closes the connections that come later.
func firstToAnswer[Address, Result any](ctx context.Context, addresses []Address, try func(context.Context, Address) (Result, error)) (winner Result, _ error) {
	type outcome struct {
		result Result
		place  int
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	errs, outcomes, won := make([]error, len(addresses)), make(chan outcome), false
	for begun, ended := 0, 0; ended < begun || !won && begun < len(addresses); {
		var gap <-chan time.Time
		if place := begun; !won && place < len(addresses) {
			begun, gap = begun+1, time.After(attemptGap)
			go func() {
				result, err := try(ctx, addresses[place])
				errs[place] = err
				outcomes <- outcome{result, place}
			}()
		}
		select {
		case <-gap:
		case o := <-outcomes:
			ended++
			if conn, isConn := any(o.result).(net.Conn); errs[o.place] == nil && !won {
				winner, won = o.result, true
				cancel()
			} else if errs[o.place] == nil && isConn {
				_ = conn.Close()
			}
		}
	}
	if won {
		return winner, nil
	}
	return winner, cmp.Or(errs...)
}
