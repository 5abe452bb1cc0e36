//go:build knownbugs

package quota

import (
	"path/filepath"
	"testing"

	"lanternpost/internal/lab/testkit"
)

// A path that cannot be written stands in for a full file system that copies on write. A relay starts even there.
func TestKnownBugQuotaMiscounted(t *testing.T) {
	dir, rule := t.TempDir(), Rule{Monthly: 500e9, ResetDay: 1, Count: "sum"}
	ledger := testkit.Must(OpenLedger(filepath.Join(dir, "quota.toml")))
	ledger.path, ledger.In, ledger.Out = dir, 1e9, 1e9
	if plan, err := ledger.Plan(rule, date(3, 1), 1e9); plan.Phase < Spent {
		t.Errorf("it goes on after %d bytes that a restart would forget (%v)", plan.Used, err)
	}
}
