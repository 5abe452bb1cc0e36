package quota

import (
	"path/filepath"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/config"
	_ "lanternpost/internal/testkit/seeded"
)

func date(month time.Month, day int) time.Time {
	return time.Date(2028, month, day, 0, 0, 0, 0, time.UTC)
}

func TestPeriods(t *testing.T) {
	for _, c := range []struct {
		day       int
		now, want time.Time
	}{
		{1, date(1, 1), date(2, 1)},
		{15, date(1, 14), date(1, 15)},
		{31, date(2, 1), date(2, 29)},
		{31, date(2, 29), date(3, 31)},
		{5, date(12, 6), date(13, 5)},
	} {
		if got := (Rule{ResetDay: c.day}).nextReset(c.now); !got.Equal(c.want) {
			t.Errorf("day %d after %v: got %v, want %v", c.day, c.now, got, c.want)
		}
	}
	rule, usage := Rule{ResetDay: 10}, Usage{Out: 5}
	for _, now := range []time.Time{date(3, 12), date(1, 1), date(4, 9)} {
		if usage.Advance(rule, now); usage.Out != 5 {
			t.Errorf("use was forgotten at %v", now)
		}
	}
	if usage.Advance(rule, date(4, 10)); usage.Out != 0 {
		t.Error("use was kept past the reset")
	}
}

// A relay that always runs flat out ends the month within 2% of its allowance,
// and leaves the consensus before it stops.
func TestAllowanceHolds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rule := Rule{
			Monthly:  config.Size(rapid.SampledFrom([]int64{1e8, 1e9, 5e10, 3e11, 2e12}).Draw(t, "monthly")),
			ResetDay: 1,
			Count:    rapid.SampledFrom([]string{"sum", "out", "in", "MAX"}).Draw(t, "count"),
		}
		bandwidth := rapid.Int64Range(10e6, 1e9).Draw(t, "bandwidth")
		now, usage, gaveNotice := date(2, 1), Usage{Since: date(2, 1)}, false
		plan := rule.Plan(usage, now, bandwidth)
		for ; now.Before(plan.ResetAt) && plan.Phase < Closing; plan = rule.Plan(usage, now, bandwidth) {
			if plan.Rate > bandwidth {
				t.Fatalf("rate %d is over the cap", plan.Rate)
			}
			step := plan.CheckIn
			if step == maxCheck && plan.ResetAt.Sub(now) > 48*time.Hour && rule.Monthly > 1e11 {
				step = time.Hour // keeps the test quick, and can only overshoot more
			}
			moved := int64(float64(plan.Rate) / 8 * step.Seconds())
			usage.In, usage.Out, now = usage.In+moved, usage.Out+moved, now.Add(step)
			gaveNotice = gaveNotice || plan.Phase == Leaving
		}
		if share := float64(plan.Used) / float64(rule.Monthly); share < 0.98 || share > 1.001 {
			t.Fatalf("used %.4f of the allowance", share)
		}
		if early := plan.ResetAt.Sub(now); early > notice && (!gaveNotice || rule.Monthly == 2e12) {
			t.Fatalf("stopped %v early; gave notice: %v", early, gaveNotice)
		}
	})
}

func TestLedgerSurvivesCrashAndRestart(t *testing.T) {
	path, rule := filepath.Join(t.TempDir(), "quota.toml"), Rule{Monthly: 1e9, ResetDay: 1, Count: "sum"}
	open := func() *Ledger {
		ledger, err := OpenLedger(path)
		if err != nil {
			t.Fatal(err)
		}
		return ledger
	}
	ledger := open()
	for range 20 {
		if err := ledger.Reserve(rule); err != nil {
			t.Fatal(err)
		}
		ledger.In, ledger.Out = ledger.In+1e6, ledger.Out+1e6
		if over := open().Out - ledger.Out; over < 0 || over > 1e9/100 {
			t.Fatalf("a crash would miscount by %d bytes", over)
		}
	}
	if err := ledger.Close(); err != nil || open().Out != 20e6 {
		t.Errorf("after a clean stop: %+v, %v", open().Usage, err)
	}
}
