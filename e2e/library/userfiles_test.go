package library_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
)

func TestAGatewayKeepsOnlyTheFilesOfLiveEntries(t *testing.T) {
	dir := t.TempDir()
	files := func() []string { return testkit.Must(filepath.Glob(filepath.Join(dir, "users", "[^.]*"))) }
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
	// The first looks old by this machine's clock. The second, which is looked at later, has expired.
	testkit.Must(0, os.Chtimes(saved[0], time.Time{}, time.Now().AddDate(-1, 0, 0)))
	writeVersion1(saved[1], keys.Generate().ID(), time.Now().AddDate(0, 0, -1))
	start()
	testkit.Eventually(t, "a file to go", func() bool { return len(files()) < 2 })
	if left := files(); len(left) != 1 || left[0] != saved[0] {
		t.Errorf("of %v, %v are left", saved, left)
	}
}

func writeVersion1(path string, entry keys.ID, until time.Time) {
	text := fmt.Appendf(nil, `{"version":1,"entries":[{"id":"%s","until":"%s"}]}`, entry, until.Format(time.RFC3339))
	testkit.Must(0, config.WriteAtomic(path, text, 0o600))
}

func TestEraseStateLeavesOnlyOtherFiles(t *testing.T) {
	dir := t.TempDir()
	testkit.Must(0, os.WriteFile(filepath.Join(dir, "notes"), nil, 0o600))
	gateway := newClient(t, func(cfg *lanternpost.Config) { cfg.StateDir = dir })
	dialEcho(t, gateway)
	dialEcho(t, testkit.Must(gateway.NewUser("ann")))
	_ = gateway.Close()
	testkit.Must(0, lanternpost.EraseState(dir))
	if left := testkit.Must(os.ReadDir(dir)); len(left) != 1 || left[0].Name() != "notes" {
		t.Errorf("left: %v", left)
	}
}

func TestClientsThatFirstStartTogetherDrawOneEntry(t *testing.T) {
	dir, address := t.TempDir(), testkit.Serve(t, testkit.Echo)
	var entries sync.Map
	var clients sync.WaitGroup
	for range 12 {
		c := newClient(t, func(cfg *lanternpost.Config) {
			cfg.StateDir = dir
			rig.Of(cfg).OnCircuit = func(_ string, c *client.Conn) { entries.Store(c.Path().Entry.ID, nil) }
		})
		clients.Go(func() {
			if _, err := c.DialContext(testkit.Context(t), "tcp", address); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
	drawn := 0
	for range entries.Range {
		drawn++
	}
	if drawn != 1 {
		t.Errorf("they drew %d entries", drawn)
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
		writeVersion1(entries[entry], entry, time.Now().AddDate(0, 0, 30))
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

func TestTheAppsOwnFilesOutliveAGatewayAndItsErasing(t *testing.T) {
	dir := t.TempDir()
	users := filepath.Join(dir, "users")
	own := map[string]string{strings.Repeat("a", 32): "a record", strings.Repeat("b", 40): `{"version":1,"name":"ann"}`, strings.Repeat("c", 32): ""}
	testkit.Must(0, os.Mkdir(users, 0o700))
	for name, text := range own {
		testkit.Must(0, os.WriteFile(filepath.Join(users, name), []byte(text), 0o600))
	}
	gateway := newClient(t, func(cfg *lanternpost.Config) { cfg.StateDir = dir })
	dialEcho(t, testkit.Must(gateway.NewUser("ann")))
	_ = gateway.Close()
	testkit.Must(0, lanternpost.EraseState(dir))
	left := map[string]string{}
	for _, file := range testkit.Must(os.ReadDir(users)) {
		left[file.Name()] = string(testkit.Must(os.ReadFile(filepath.Join(users, file.Name()))))
	}
	if !maps.Equal(left, own) {
		t.Errorf("the folder holds %q", left)
	}
}
