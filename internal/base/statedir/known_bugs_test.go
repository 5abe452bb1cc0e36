//go:build knownbugs

package statedir

import (
	"strings"
	"testing"

	"lanternpost/internal/lab/testkit"
)

// Two of four authorities were replaced while the source was away, so its folder holds no handover.
func TestKnownBugNewFileDrawsEntries(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("XDG_CONFIG_HOME", home)
	dirOf := func(keys string) string {
		return testkit.Must(Default(strings.Split(keys, ""), "network.toml", func(string) [][]string { return nil }))
	}
	if before := dirOf("abcd"); dirOf("abef") != before {
		t.Error("the newer file has another folder, and so other entries")
	}
}
