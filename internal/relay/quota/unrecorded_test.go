package quota

import (
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

// A path that cannot be written stands in for a full file system that copies on write, which refuses even a write in place.
func TestUseThatCannotBeRecordedIsNotAllowed(t *testing.T) {
	dir, now := t.TempDir(), date(3, 1)
	path, rule := filepath.Join(dir, "quota.toml"), Rule{Monthly: 500e9, ResetDay: 1, Count: "sum"}
	ledger := testkit.Must(OpenLedger(path))
	// useAll runs at the full rate for as long as it may, up to a day.
	useAll := func() (plan Plan) {
		for end := now.AddDate(0, 0, 1); now.Before(end); now = now.Add(plan.CheckIn) {
			ledger.Advance(rule, now)
			if plan, _ = ledger.Plan(rule, now, 1e9); plan.Phase >= Spent {
				break
			}
			moved := plan.Rate / 8 * int64(plan.CheckIn.Seconds())
			ledger.In, ledger.Out = ledger.In+moved, ledger.Out+moved
		}
		return plan
	}
	useAll()
	for starts := range 3 { // on that disk
		before := ledger.In
		ledger.path = dir
		plan, found := useAll(), testkit.Must(OpenLedger(path))
		if plan.Phase != Unrecorded || found.In+found.Out < ledger.In+ledger.Out {
			t.Errorf("it is %v, and a restart counts %d of the %d bytes used", plan.Phase, found.In+found.Out, ledger.In+ledger.Out)
		} else if starts == 0 && ledger.In == before {
			t.Error("it paused at the first failure")
		}
		ledger = found
	}
	if plan := useAll(); plan.Phase != Open {
		t.Errorf("with room again it is %v", plan.Phase)
	}
	ledger.path, rule.Monthly = dir, 0
	if plan := useAll(); plan.Phase != Open {
		t.Errorf("with no quota it is %v", plan.Phase)
	}
}

func TestARelayThatHasNeverRecordedItsUseWaits(t *testing.T) {
	dir, rule := t.TempDir(), Rule{Monthly: 500e9, ResetDay: 1, Count: "sum"}
	ledger := testkit.Must(OpenLedger(filepath.Join(dir, "quota.toml")))
	ledger.path, ledger.In, ledger.Out = dir, 1e9, 1e9
	if plan, err := ledger.Plan(rule, date(3, 1), 1e9); plan.Phase < Spent {
		t.Errorf("it goes on after %d bytes that a restart would forget (%v)", plan.Used, err)
	}
}

func TestANewResetDayForgetsNoUse(t *testing.T) {
	path, rule := filepath.Join(t.TempDir(), "quota.toml"), Rule{Monthly: 500e9, ResetDay: 1, Count: "sum"}
	ledger := testkit.Must(OpenLedger(path))
	ledger.Advance(rule, date(3, 1))
	ledger.Out = 5
	testkit.Must(0, ledger.Close())

	rule.ResetDay = 10
	for _, first := range []struct{ month, day int }{{3, 20}, {4, 5}} { // the relay was stopped until then
		usage := testkit.Must(OpenLedger(path)).Usage
		usage.Advance(rule, date(3, 1).AddDate(0, first.month-3, first.day-1))
		if usage.Advance(rule, date(4, 9)); usage.Out != 5 {
			t.Errorf("from %v on, the use since the 10th was forgotten", first)
		}
		if usage.Advance(rule, date(4, 10)); usage.Out != 0 {
			t.Errorf("from %v on, the new day began no period", first)
		}
	}
}

// A relay may go back to the release before, which refuses a key that it does not know.
func TestTheFileHasOnlyTheKeysOfItsVersion(t *testing.T) {
	path := filepath.Join(t.TempDir(), "quota.toml")
	ledger := testkit.Must(OpenLedger(path))
	ledger.Advance(Rule{ResetDay: 10}, date(3, 1))
	testkit.Must(0, ledger.Close())
	var earlier struct {
		Version, In, Out int64
		Since            time.Time
	}
	if err := config.Read(path, &earlier); err != nil || !(Rule{ResetDay: 10}).nextReset(earlier.Since).Equal(date(3, 10)) {
		t.Errorf("it reads %+v, %v", earlier, err)
	}
}
