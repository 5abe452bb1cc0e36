package quota

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

func TestACrashAddsOnlyTheMarginOfThePresentRule(t *testing.T) {
	for name, rule := range map[string]Rule{
		"lowered": {Monthly: 500e9, Count: "sum"}, "counted otherwise": {Monthly: 500e12, Count: "sum"}, "removed": {Count: "sum"},
	} {
		path := filepath.Join(t.TempDir(), "quota.toml")
		ledger := testkit.Must(OpenLedger(path))
		ledger.In, ledger.Out = 1000, 2000
		testkit.Must(0, ledger.Reserve(Rule{Monthly: 500e12, Count: "out"}))
		testkit.Must(0, ledger.Reserve(rule))
		found := testkit.Must(OpenLedger(path))
		if added := rule.billed(found.In, found.Out) - 3000; added < 0 || added > int64(rule.Monthly)/200 {
			t.Errorf("%s: a crash adds %d bytes", name, added)
		}
	}
}

// A full disk has no room for a new file, or a longer one.
func TestRecordingUseTakesNoMoreSpace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "quota.toml")
	ledger := testkit.Must(OpenLedger(path))
	testkit.Must(0, ledger.Close())
	before := testkit.Must(os.Stat(path))
	ledger.In = 1e15
	testkit.Must(0, ledger.Close())
	after := testkit.Must(os.Stat(path))
	if found := testkit.Must(OpenLedger(path)); !os.SameFile(before, after) || before.Size() != after.Size() || found.In != ledger.In {
		t.Errorf("it went from %d to %d bytes, and holds %+v", before.Size(), after.Size(), found.Usage)
	}
}
