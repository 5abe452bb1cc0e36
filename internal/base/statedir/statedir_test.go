package statedir

import (
	"strings"
	"testing"

	"lanternpost/internal/lab/testkit"
)

func TestANetworkKeepsItsStateFolderAsAuthoritiesAreReplaced(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("XDG_CONFIG_HOME", home)
	dirOf := func(keys string) string {
		return testkit.Must(Default(strings.Split(keys, ""), "network.toml"))
	}
	first := dirOf("abcd")
	for _, keys := range []string{"dcba", "abce", "abef", "aefg", "efgh"} {
		if dirOf(keys) != first {
			t.Errorf("%s has another folder", keys)
		}
	}
	for _, keys := range []string{"efxy", "efghijklm"} {
		if dirOf(keys) == first {
			t.Errorf("%s has the folder of efgh", keys)
		}
	}
}
