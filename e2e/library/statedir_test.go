package library_test

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestAClientKeepsItsEntryUnlessTheAppSaysOtherwise(t *testing.T) {
	home := t.TempDir()
	for _, name := range []string{"HOME", "XDG_CONFIG_HOME", "AppData"} {
		t.Setenv(name, home)
	}
	entryFiles := func() []string {
		return testkit.Must(filepath.Glob(filepath.Join(testkit.Must(os.UserConfigDir()), "lanternpost", "*", "entry")))
	}
	start := func(memoryOnly bool) *lanternpost.Client {
		c := newClient(t, func(cfg *lanternpost.Config) { cfg.MemoryOnly = memoryOnly })
		testkit.CheckEcho(t, dialEcho(t, c), 100)
		return c
	}
	if _ = start(true).Close(); len(entryFiles()) > 0 {
		t.Fatal("MemoryOnly wrote to the disk")
	}
	_ = start(false).Close()
	first := testkit.Must(os.ReadFile(entryFiles()[0]))
	second := start(false)
	if err := lanternpost.EraseState(""); err == nil {
		t.Error("the state of a running client was erased")
	}
	_ = second.Close()
	if now := testkit.Must(os.ReadFile(entryFiles()[0])); len(entryFiles()) != 1 || !bytes.Equal(relayKey.Find(now), relayKey.Find(first)) || !relayKey.Match(now) {
		t.Errorf("the entry was\n%s\nand is\n%s", first, now)
	}
	if err := lanternpost.EraseState(""); err != nil || len(entryFiles()) > 0 {
		t.Errorf("left: %q, %v", entryFiles(), err)
	}
}

var relayKey = regexp.MustCompile(`[0-9a-f]{64}`)
