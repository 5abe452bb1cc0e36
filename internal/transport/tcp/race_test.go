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

func TestAResolverThatIgnoresOneFamilyCostsAGapOrTwo(t *testing.T) {
	addresses := map[string][]netip.Addr{"ip4": {netip.MustParseAddr("192.0.2.1")}, "ip6": {netip.MustParseAddr("2001:db8::1")}}
	const handshake = time.Second
	for ignored, want := range map[string]time.Duration{"": handshake, "ip6": attemptGap + handshake, "ip4": 2*attemptGap + handshake} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			lookUp := func(ctx context.Context, family string) ([]netip.Addr, error) {
				if ignored == "" && family != "ip" {
					t.Error("a resolver that answers was asked again")
				} else if ignored != "" && (family == "ip" || family == ignored) {
					<-ctx.Done()
					return nil, ctx.Err()
				} else if family == "ip" {
					family = "ip4"
				}
				return addresses[family], nil
			}
			_, err := dialName(t.Context(), "ip", lookUp, func(context.Context, netip.Addr) (net.Conn, error) {
				time.Sleep(handshake)
				conn, _ := net.Pipe()
				return conn, nil
			})
			if err != nil || time.Since(began) != want {
				t.Errorf("with %q ignored: %v after %v", ignored, err, time.Since(began))
			}
		})
	}
}

func TestALookUpDoesNotWaitForAFamilyThatIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, want := time.Now(), []netip.Addr{netip.MustParseAddr("192.0.2.1")}
		found, err := useName(t.Context(), "ip", func(ctx context.Context, family string) ([]netip.Addr, error) {
			if family != "ip4" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return want, nil
		}, func(_ context.Context, found []netip.Addr) ([]netip.Addr, error) { return found, nil })
		if len(found) != 1 || time.Since(began) != attemptGap {
			t.Errorf("%v, %v after %v", found, err, time.Since(began))
		}
	})
}
