package tcp

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestASilentAddressCostsAGapAndARefusingOneNothing(t *testing.T) {
	silent, refusing, open, open6 := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3"), netip.MustParseAddr("2001:db8::1")
	dial := func(ctx context.Context, to netip.Addr) (net.Conn, error) {
		switch to {
		case silent:
			<-ctx.Done()
			return nil, ctx.Err()
		case refusing:
			return nil, syscall.ECONNREFUSED
		}
		conn, _ := net.Pipe()
		return conn, nil
	}
	for _, test := range []struct {
		addresses []netip.Addr
		takes     time.Duration
		err       error
	}{
		{[]netip.Addr{open, silent}, 0, nil},
		{[]netip.Addr{refusing, open}, 0, nil},
		{[]netip.Addr{silent, refusing, silent, open}, 2 * attemptGap, nil},
		{[]netip.Addr{silent, silent, silent, open6}, attemptGap, nil},
		{[]netip.Addr{refusing, silent}, time.Minute, syscall.ECONNREFUSED},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			conn, err := firstToAnswer(ctx, otherFamilySecond(test.addresses), dial)
			if time.Since(began) != test.takes || !errors.Is(err, test.err) || (conn == nil) == (err == nil) {
				t.Errorf("%v: %v after %v", test.addresses, err, time.Since(began))
			}
		})
	}
}
