package relayd_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/testkit"
)

// The volunteer's drain is zero, and that is for a stop alone.
func testOpenCircuitsOutlastAClosingQuota(t *testing.T, w world) {
	v := w.join(t, func(cfg *relayd.Config) {
		cfg.Entry, cfg.Bandwidth, cfg.Quota.ResetDay = true, 30e6, time.Now().AddDate(0, 0, 14).Day()
		testkit.Must(0, os.WriteFile(filepath.Join(cfg.StateDir, "quota.toml"), []byte("version = 1\nout = 995_000_000_000\n"), 0o600))
	})
	v.listed()
	conn := v.dial(testkit.Echo)
	allow := func(monthly config.Size, state string) {
		v.cfg.Quota.Monthly = monthly
		v.reload <- v.cfg
		v.reload <- v.cfg // the first has been dealt with
		v.waitEpochs(1)
		if got := v.status().State; got != state {
			t.Fatalf("with %v it is %s", monthly, got)
		}
		testkit.CheckEcho(t, conn, 1000)
	}
	allow(1e12, "draining")
	allow(1e14, "running")
	v.listed()
	testkit.CheckEcho(t, v.dial(testkit.Echo), 1000)
	allow(1e12, "draining")
	v.stop()
	testkit.Must(0, v.wait()) // it returns although circuits stay open
}
