package statedir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestANetworkKeepsItsStateFolderAsAuthoritiesAreReplaced(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("XDG_CONFIG_HOME", home)
	dirOf := func(keys string) string {
		return testkit.Must(Default(strings.Split(keys, ""), "network.toml", func(string) [][]string { return nil }))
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

func TestAnEditionThatTheClientHasFollowedKeepsTheStateFolder(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("XDG_CONFIG_HOME", home)
	followed := map[string][][]string{}
	dirOf := func(keys string) string {
		return testkit.Must(Default(strings.Split(keys, ""), "network.toml", func(dir string) [][]string { return followed[dir] }))
	}
	first := dirOf("abcd")
	followed[first] = [][]string{strings.Split("abce", ""), strings.Split("abef", "")}
	if dirOf("abef") != first || dirOf("abcd") != first || dirOf("abxy") == first {
		t.Error("the folder is not that of just the editions that were followed")
	}
}

func TestAFolderThatCannotBeReadIsNotPassedOver(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("XDG_CONFIG_HOME", home)
	none := func(string) [][]string { return nil }
	list := filepath.Join(testkit.Must(Default(strings.Split("abcd", ""), "network.toml", none)), authoritiesFile)
	testkit.Must(0, errors.Join(os.Remove(list), os.Mkdir(list, 0o700)))
	if dir, err := Default(strings.Split("abce", ""), "network.toml", none); err == nil {
		t.Errorf("it draws new entries in %s", dir)
	}
}

func TestANamedFolderTakesOverNoDefaultOne(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("XDG_CONFIG_HOME", home)
	dirOf := func(keys string) string {
		return testkit.Must(Default(strings.Split(keys, ""), "network.toml", func(string) [][]string { return nil }))
	}
	formerOf := func(dir string) []string {
		return testkit.Must(Former(dir, func([]string, func(a, b []string) bool) bool { return true }))
	}
	first := dirOf("abcd")
	for _, name := range []string{"second", prefix + "2"} {
		if former := formerOf(filepath.Join(filepath.Dir(first), name)); former != nil {
			t.Errorf("%s takes over %q", name, former)
		}
	}
	if former := formerOf(dirOf("abef")); len(former) != 1 || former[0] != first {
		t.Errorf("a default folder takes over %q", former)
	}
}
