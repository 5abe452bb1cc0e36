//go:build knownbugs

package circuittest

import (
	"testing"

	"lanternpost/lab/netem"
)

// A network can go through the whole list of stand-ins at once.
func TestKnownBugFeignedMovesGetDrawsAtOnce(t *testing.T) {
	t.Parallel()
	feignMoves(t, 5, 6, 7, 8, 9, 9, 9)
}

func TestKnownBugChatStaysOnLossyUDP(t *testing.T) {
	t.Parallel()
	for run := range 200 {
		if !givesWayToTLS(t, []string{"chat up", "chat down"}[run%2], func(c *netem.Conditions) { c.LossPercent = 45 }) {
			t.Fatalf("run %d was not on TLS at its old rate after 10 s", run)
		}
	}
}
