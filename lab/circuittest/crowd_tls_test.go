package circuittest

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
)

// endedOverTLS shrinks the line, and returns the circuits that have ended ten minutes later.
func endedOverTLS(h *hotspot, conns []*client.Conn) []*client.Conn {
	h.tcpLines[0].Up.SetRate(0.1)
	h.tcpLines[0].Down.SetRate(0.1)
	time.Sleep(10 * time.Minute)
	return slices.DeleteFunc(conns, func(c *client.Conn) bool { return c.Err() == nil })
}

// The line shrinks only once all circuits are open, since it may refuse a dial.
func TestABottleneckEndsNoCircuitOverTLS(t *testing.T) {
	t.Parallel()
	inHotspot(t, true, func(t *testing.T, h *hotspot, s *client.Session) {
		conns := busyCircuits(t, h.n, s, 280)
		for _, conn := range conns {
			if err := conn.Established(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if ended := endedOverTLS(h, conns); len(ended) > 0 {
			t.Errorf("%d circuits have ended, one with: %v", len(ended), ended[0].Err())
		}
	})
}

// The line collapses while the crowd is still being built.
func TestABottleneckEndsNoYoungCircuitOverTLS(t *testing.T) {
	t.Parallel()
	inHotspot(t, true, func(t *testing.T, h *hotspot, s *client.Session) {
		ended := endedOverTLS(h, busyCircuits(t, h.n, s, 280))
		if ended = slices.DeleteFunc(ended, func(c *client.Conn) bool { return c.Fate() == client.Refused }); len(ended) > 0 {
			t.Errorf("%d open circuits have ended", len(ended))
		}
	})
}
