package circuittest

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestATextIsSavedOverTLSWithRoundTripsOfSeconds(t *testing.T) {
	t.Parallel()
	for _, proxied := range []bool{false, true} {
		for _, roundTrip := range []time.Duration{3 * time.Second, 5 * time.Second, 8 * time.Second} {
			t.Run(fmt.Sprint(roundTrip, " proxied ", proxied), func(t *testing.T) {
				inHotspot(t, proxied, func(t *testing.T, h *hotspot, s *client.Session) {
					h.udp.Up.SetCut(true)
					h.change(func() { h.delay = roundTrip / 2 })
					address, began := h.n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn }), time.Now()
					connect := func(ctx context.Context, hostPort string) (net.Conn, error) { return s.Connect(ctx, hostPort) }
					stream := message.OpenAt(t.Context(), message.NewState(address, began), message.Route{Dial: connect, KeepAlive: client.DefaultKeepAlive})
					defer stream.Close()
					ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
					defer cancel()
					if err := testkit.Must(stream.Send(ctx, []byte("hello"))).Wait(ctx); err != nil {
						t.Error(err)
					}
					h.change(func() { t.Logf("it took %v and %d dials", time.Since(began), h.dials) })
				})
			})
		}
	}
}
