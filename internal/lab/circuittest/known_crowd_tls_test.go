//go:build knownbugs

package circuittest

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
)

func TestKnownBugBottleneckEndsCircuitsOverTLS(t *testing.T) {
	t.Parallel()
	inHotspot(t, true, func(t *testing.T, h *hotspot, s *client.Session) {
		conns := busyCircuits(t, h.n, s, 280)
		h.tcpLines[0].Up.SetRate(0.1)
		h.tcpLines[0].Down.SetRate(0.1)
		time.Sleep(10 * time.Minute)
		if ended := slices.DeleteFunc(conns, func(c *client.Conn) bool { return c.Err() == nil }); len(ended) > 0 {
			t.Errorf("%d circuits have ended", len(ended))
		}
	})
}
