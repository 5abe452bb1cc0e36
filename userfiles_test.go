package lanternpost_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/lab/testkit"
)

func TestAGatewayKeepsOnlyTheFilesOfLiveEntries(t *testing.T) {
	dir := t.TempDir()
	files := func() []string { return testkit.Must(filepath.Glob(filepath.Join(dir, "users", "*"))) }
	start := func() *lanternpost.Client { return newClient(t, func(cfg *lanternpost.Config) { cfg.StateDir = dir }) }
	gateway := start()
	for _, name := range []string{"ann", "bob"} {
		dialEcho(t, testkit.Must(gateway.NewUser(name)))
	}
	_ = gateway.Close()
	saved := files()
	if len(saved) != 2 {
		t.Fatalf("two users left %v", saved)
	}
	for i, days := range []int{72, 91} {
		testkit.Must(0, os.Chtimes(saved[i], time.Time{}, time.Now().AddDate(0, 0, -days)))
	}
	testkit.Must(start().NewUser("eve"))
	if left := files(); len(left) != 1 || left[0] != saved[0] {
		t.Errorf("of %v, %v are left", saved, left)
	}
}
