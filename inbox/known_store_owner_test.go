//go:build knownbugs && unix

package inbox

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/lab/pgtest"
)

// Two inboxes are from an earlier release, and one is started with the other's URL. The owner should still open its store.
func TestKnownBugStoreKeyLost(t *testing.T) {
	t.Parallel()
	url := pgtest.URL("postgres", oldPostgresStore(t, 2)) + alone
	owner, other := Config{Dir: t.TempDir(), Postgres: url}, Config{Dir: t.TempDir(), Postgres: url}
	for _, c := range []Config{owner, other} {
		check(keys.Generate().Save(filepath.Join(c.Dir, keyFile)))
	}
	_ = openAndClose(t, other)
	if err := openAndClose(t, owner); err != nil {
		t.Error(err)
		check(os.Link(filepath.Join(other.Dir, storeKeyFile), filepath.Join(owner.Dir, storeKeyFile)))
		t.Logf("with the other's %s: %v", storeKeyFile, openAndClose(t, owner))
	}
}
