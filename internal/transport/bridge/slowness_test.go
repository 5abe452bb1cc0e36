package bridge

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/transport/tunnel"
)

// keptUnderLoad returns the bridge that is in use once a queue has stood for three minutes.
func keptUnderLoad(s *Socket, bridges []*fakeBridge, rates []uint64) (kept int) {
	for began := time.Now(); time.Since(began) < 3*time.Minute; { // an exchange takes a reportPeriod
		synctest.Wait()
		kept = slices.IndexFunc(bridges, func(b *fakeBridge) bool { return b.open.Load() > 0 })
		s.Report(entry, tunnel.Report{Queued: true, Traffic: tunnel.Traffic{Delivered: rates[kept] / 10}})
		synctest.Wait()
		exchange(s, time.Second)
	}
	return kept
}

func TestTheQuickerBridgeIsKeptAndFewAreShown(t *testing.T) {
	const sound, dead = 500_000, 0
	for name, c := range map[string]struct {
		rates []uint64 // in bytes a second
		calls []int64
		kept  int
	}{
		"a full line":       {[]uint64{sound, sound}, []int64{1, 0}, 0},
		"a slow bridge":     {[]uint64{4000, sound, sound}, []int64{1, 1, 0}, 1},
		"a slow line":       {[]uint64{4000, 5000, 4000, 4000}, []int64{1, 1, 0, 0}, 1},
		"a slower spare":    {[]uint64{20_000, 4000}, []int64{2, 1}, 0},
		"two slow bridges":  {[]uint64{4000, 20_000, sound}, []int64{1, 1, 1}, 2},
		"a dead spare":      {[]uint64{4000, dead}, []int64{1, 1}, 0},
		"one beyond a dead": {[]uint64{4000, dead, sound}, []int64{1, 1, 1}, 2},
		"no spare":          {[]uint64{4000}, []int64{1}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, bridges := withBridges(t, slices.Repeat([]string{"works"}, len(c.rates))...)
			if i := slices.Index(c.rates, dead); i >= 0 {
				bridges[i].fault.Store("never greets")
			}
			exchange(s, time.Second)
			kept := keptUnderLoad(s, bridges, c.rates)
			var calls []int64
			for _, b := range bridges {
				calls = append(calls, b.calls.Load())
			}
			if kept != c.kept || !slices.Equal(calls, c.calls) {
				t.Errorf("with %s it keeps bridge %d after the calls %v, want %d and %v", name, kept, calls, c.kept, c.calls)
			}
		})
	}
}

func TestASlowBridgeIsLeftAgainAfterTheQuickOneHasFailedBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, bridges := withBridges(t, "works", "works")
		exchange(s, time.Second)
		rates := []uint64{4000, 500_000}
		first := keptUnderLoad(s, bridges, rates)
		bridges[1].fault.Store("never greets")
		s.HangUp()
		exchange(s, time.Minute)
		bridges[1].fault.Store("works")
		if kept := keptUnderLoad(s, bridges, rates); first != 1 || kept != 1 || bridges[0].calls.Load() != 2 {
			t.Errorf("it kept bridge %d and then %d, and called the slow one %d times", first, kept, bridges[0].calls.Load())
		}
	})
}

func TestARadiosStallsAreNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backlog
		for i := range 1000 {
			time.Sleep(reportPeriod)
			if _, timed := b.rate(tunnel.Report{Queued: i%50 < 15}); timed {
				t.Fatal("chat was timed")
			}
		}
	})
}
