//go:build calibration

package wan

import (
	"io"
	"testing"
	"time"
)

func TestUDPRoundTripMatchesTheDelay(t *testing.T) {
	trips := roundTrips(t, pinger(t, startPair(t, 1000, 1000)))
	if trips[0] < 40*time.Millisecond || trips[10] > 42*time.Millisecond || trips[20] > 300*time.Millisecond {
		t.Error("want 40 to 42 ms")
	}
}

func TestTCPThroughputMatchesTheCap(t *testing.T) {
	for name, caps := range map[string]caps{
		"uplink 1":      {1, 1e3, 1e6, 1e6},
		"downlink 10":   {1e3, 10, 1e6, 1e6},
		"uplink 100":    {100, 1e3, 1e6, 1e6},
		"downlink 300":  {1e3, 300, 1e6, 1e6},
		"near trunk 20": {1e3, 1e3, 20, 1e6},
		"far trunk 30":  {1e3, 1e3, 1e6, 30},
	} {
		t.Run(name, func(t *testing.T) {
			receiver, want := flood(t, caps)
			receiveFor := func(d time.Duration) (mbit float64) {
				_ = receiver.SetDeadline(time.Now().Add(d))
				bytes, _ := io.Copy(io.Discard, receiver)
				return float64(bytes) * 8 / 1e6 / d.Seconds()
			}
			receiveFor(2 * time.Second) // slow start
			got := receiveFor(4 * time.Second)
			t.Logf("%.2f Mbit/s, of a possible %.2f", got, want)
			// Data held back by a loss can cross the edges of the window.
			if got < 0.9*want || got > 1.1*want {
				t.Error("want within 10%")
			}
		})
	}
}
