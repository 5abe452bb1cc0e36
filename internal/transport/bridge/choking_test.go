package bridge

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/transport/tunnel"
)

// spareCalls has a link report the same ten times a second, and returns how often that has made the socket call its second bridge.
func spareCalls(t *testing.T, spare string, length time.Duration, report tunnel.Report) (calls int64) {
	synctest.Test(t, func(t *testing.T) {
		s, bridges := withBridges(t, "works", spare)
		for began := time.Now(); time.Since(began) < length; s.Report(entry, report) {
			if !exchange(s, longestPatience+time.Second) {
				t.Fatalf("small packets have stopped after %v: %v", time.Since(began), s.Problem())
			}
		}
		calls = bridges[1].calls.Load()
	})
	return calls
}

const reportPeriod = 100 * time.Millisecond

func TestABridgeThatPassesOnlySmallPacketsIsLeft(t *testing.T) {
	for direction, traffic := range map[string]tunnel.Traffic{
		"up":               {Delivered: 84, Lost: 2},
		"up, in an upload": {Delivered: 84, Limited: reportPeriod},
		"down":             {Delivered: 84, Missed: 2},
	} {
		if spareCalls(t, "works", 2*firstWatch, tunnel.Report{Traffic: traffic}) == 0 {
			t.Errorf("it stays with one that drops large packets on their way %s", direction)
		}
	}
}

func TestALineThatChokesEveryBridgeChangesThemSeldom(t *testing.T) {
	for _, spare := range faults {
		if calls := spareCalls(t, spare, 10*time.Minute, tunnel.Report{Traffic: tunnel.Traffic{Limited: reportPeriod}}); calls > 15 {
			t.Errorf("a spare that %s had %d calls in ten minutes", spare, calls)
		}
	}
}

func TestASoundBridgeKeepsItsSpareHidden(t *testing.T) {
	for use, report := range map[string]tunnel.Report{
		"chat":          {Traffic: tunnel.Traffic{Sent: 1, Delivered: 84}},
		"lossy chat":    {Traffic: tunnel.Traffic{Received: 2, Missed: 1, Delivered: 84}},
		"a slow upload": {Traffic: tunnel.Traffic{Delivered: 400, Limited: reportPeriod}},
		"a dead entry":  {Silence: time.Minute, Traffic: tunnel.Traffic{Limited: reportPeriod}},
	} {
		if spareCalls(t, "works", time.Minute, report) > 0 {
			t.Errorf("%s has shown the network another bridge", use)
		}
	}
}
