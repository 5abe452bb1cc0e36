//go:build knownbugs

package link

import (
	"testing"
	"time"
)

// Its CPU is idle whenever it runs, and shedding shortens no pause.
func TestKnownBugPausesShedAllBulk(t *testing.T) {
	const pause = 140 * ms
	n, admitted := newLateReader(1e6, 4e6), 0.0
	for range 10 * time.Second / pause {
		n.read(pause, pause)
		admitted = n.read(pause, 0)
	}
	within(t, "the bulk of a node that is paused half the time", admitted, 0.25, 1)
}
