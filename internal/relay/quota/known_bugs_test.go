//go:build knownbugs && unix

package quota

import (
	"path/filepath"
	"syscall"
	"testing"

	"lanternpost/internal/lab/testkit"
)

// A limit of zero on the size of files stands in for a full file system that copies on write: it refuses even a write in place.
// The relay then warns and carries on, as this test does, until it restarts.
func TestKnownBugQuotaMiscounted(t *testing.T) {
	path, rule := filepath.Join(t.TempDir(), "quota.toml"), Rule{Monthly: 500e9, Count: "sum"}
	ledger := testkit.Must(OpenLedger(path))
	testkit.Must(0, ledger.Reserve(rule))

	var limit syscall.Rlimit
	testkit.Must(0, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	testkit.Must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: limit.Max}))
	ledger.In, ledger.Out = 200e9, 200e9
	warning := ledger.Reserve(rule)
	testkit.Must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))

	if found := testkit.Must(OpenLedger(path)); found.In < ledger.In || found.Out < ledger.Out {
		t.Errorf("a restart counts %d of the %d bytes used (%v)", found.In+found.Out, ledger.In+ledger.Out, warning)
	}
}
