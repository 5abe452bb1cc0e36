package relayd_test

import (
	"net"
	"testing"
	"time"

	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/testkit"
)

// Junk gets no answer, so what the relay sends cannot use up this quota.
func testQuotaCountsWhatIsReceived(t *testing.T, w world) {
	const monthly = 1e6
	v := w.join(t, func(cfg *relayd.Config) { cfg.Quota.Monthly, cfg.Quota.Count = monthly, "in" })
	stranger := testkit.Must(net.Dial("udp", v.cfg.Listen))
	defer stranger.Close()
	testkit.Eventually(t, "the start", func() bool { return v.status().State == "running" })
	testkit.Eventually(t, "the pause", func() bool {
		for range 4 {
			_, _ = stranger.Write(testkit.Random(1000))
			time.Sleep(5 * time.Millisecond)
		}
		return v.status().State == "paused"
	})
	testkit.Eventually(t, "all that it received to be booked", func() bool { return v.status().QuotaUsed >= v.received.Load() })
	if used := v.status().QuotaUsed; used < 0.98*monthly || used > 1.5*monthly { // junk goes on while a busy machine holds the relay up
		t.Errorf("it paused after %d bytes, of %v", used, monthly)
	}
}
