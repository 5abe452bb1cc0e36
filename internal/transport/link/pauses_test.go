package link

import (
	"testing"
	"time"
)

func TestPausesAloneSetNoLimit(t *testing.T) {
	const pause = 140 * ms
	n := newLateReader(1e6, 4e6)
	for range 10 * time.Second / pause {
		within(t, "the bulk after a pause", n.read(pause, pause), 1, 1)
		if n.read(pause, 0); t.Failed() {
			return
		}
	}
}
