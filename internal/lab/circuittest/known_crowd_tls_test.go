//go:build knownbugs

package circuittest

import (
	"slices"
	"testing"

	"lanternpost/internal/circuit/client"
)

// The line collapses while the crowd is still being built.
func TestKnownBugBottleneckEndsCircuitsOverTLS(t *testing.T) {
	t.Parallel()
	inHotspot(t, true, func(t *testing.T, h *hotspot, s *client.Session) {
		ended := endedOverTLS(h, busyCircuits(t, h.n, s, 280))
		if ended = slices.DeleteFunc(ended, func(c *client.Conn) bool { return c.Fate() == client.Refused }); len(ended) > 0 {
			t.Errorf("%d open circuits have ended", len(ended))
		}
	})
}
