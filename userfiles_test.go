package lanternpost_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/rig"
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

func TestAGatewaysFileNamesDifferFromEveryOthers(t *testing.T) {
	names := map[string]bool{}
	for range 2 {
		dir := t.TempDir()
		gateway := newClient(t, func(cfg *lanternpost.Config) { cfg.StateDir = dir })
		dialEcho(t, testkit.Must(gateway.NewUser("ann")))
		_ = gateway.Close()
		names[testkit.Must(os.ReadDir(filepath.Join(dir, "users")))[0].Name()] = true
	}
	if len(names) != 2 {
		t.Errorf("two gateways named one user's file alike: %v", names)
	}
}

func TestAUserKeepsTheEntryThatWasSavedUnderAnUnsaltedName(t *testing.T) {
	dir, entries := t.TempDir(), map[keys.ID]string{}
	start := func(dir string, onCircuit func(user string, entry keys.ID)) {
		gateway := newClient(t, func(cfg *lanternpost.Config) {
			cfg.StateDir = dir
			rig.Of(cfg).OnCircuit = func(user string, c *client.Conn) { onCircuit(user, c.Path().Entry.ID) }
		})
		for i := range 16 {
			dialEcho(t, testkit.Must(gateway.NewUser(fmt.Sprint(i))))
		}
		_ = gateway.Close()
	}
	want := map[string]keys.ID{}
	start("", func(user string, entry keys.ID) {
		digest := sha256.Sum256([]byte(user))
		want[user], entries[entry] = entry, filepath.Join(dir, "users", fmt.Sprintf("%x", digest[:16]))
		testkit.Must(0, config.WriteAtomic(entries[entry], fmt.Appendf(nil, `{"version":1,"entries":[{"id":"%s","until":"%s"}]}`,
			entry, time.Now().AddDate(0, 0, 30).Format(time.RFC3339)), 0o600))
	})
	start(dir, func(user string, entry keys.ID) {
		if entry != want[user] {
			t.Errorf("user %s has another entry", user)
		}
	})
	for _, path := range entries {
		if _, err := os.Stat(path); err == nil {
			t.Errorf("%s keeps its unsalted name", path)
		}
	}
}
