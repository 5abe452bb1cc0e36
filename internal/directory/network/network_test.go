package network

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/testkit"
)

func TestNetworkFile(t *testing.T) {
	path, id := filepath.Join(t.TempDir(), "network.toml"), keys.Generate().ID()
	want := []consensus.Authority{{ID: id, Address: "one.test:9030"}, {ID: keys.Generate().ID(), Address: "[::1]:9030"}}
	testkit.Must(0, Save(path, want))
	clean := string(testkit.Must(os.ReadFile(path)))
	for _, test := range []struct{ from, to, problem string }{
		{"\n", "\r\n", ""},
		{id.String(), " " + strings.ToUpper(id.String()), ""},
		{"version = 1", "version = 2\nnovelty = 1", "has version 2"},
		{id.String(), id.String()[1:], "authority 1: "},
		{want[1].ID.String(), id.String(), "same key"},
		{"one.test:9030", "http://one.test:9030", "not host:port"},
		{"address", "adress", "unknown key"},
		{clean, "", "0 authorities"},
	} {
		testkit.Must(0, os.WriteFile(path, []byte(strings.ReplaceAll(clean, test.from, test.to)), 0o600))
		got, err := Load(path)
		if test.problem == "" && !slices.Equal(got, want) || test.problem != "" && (err == nil || !strings.Contains(err.Error(), test.problem)) {
			t.Errorf("with %q: got %v, %v", test.to, got, err)
		}
	}
}
