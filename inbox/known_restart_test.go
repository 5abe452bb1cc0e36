//go:build knownbugs && unix

package inbox

import (
	"testing"

	"lanternpost/internal/lab/pgtest"
)

// Everything stops, and only one of two databases comes back. Its sources should get receipts.
func TestKnownBugStartNeedsEveryDatabase(t *testing.T) {
	t.Parallel()
	first, second := pgtest.Start(t), pgtest.Start(t)
	c := Config{Dir: t.TempDir(), Postgres: pgtest.URL("postgres", first) + alone, MorePostgres: []string{pgtest.URL("postgres", second) + alone}}
	check(openAndClose(t, c))
	first.Stop()
	second.Stop()
	first.Resume()
	if err := openAndClose(t, c); err != nil {
		t.Error(err)
	}
}
