package network

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func TestNetworkFile(t *testing.T) {
	path, id := filepath.Join(t.TempDir(), "network.toml"), keys.Generate().ID()
	want := []consensus.Authority{{ID: id, Address: "one.test:9030"}, {ID: keys.Generate().ID(), Address: "[::1]:9030"}}
	testkit.Must(0, File{Authorities: want}.Save(path))
	clean := string(testkit.Must(os.ReadFile(path)))
	for _, test := range []struct{ from, to, problem string }{
		{"\n", "\r\n", ""},
		{id.String(), " " + strings.ToUpper(id.String()), ""},
		{"version = 1", "version = 3\nepoch = 7", ""},
		{"version = 1", "version = 0", "has version 0"},
		{"version = 1", "version = 3\nnovelty = 1", "unknown key"},
		{clean, strings.Replace(clean, "version = 1", "version = 4\nnovelty = 1", 1) + "pin = 'a'\n[[bridge]]\nkey = 1\n", ""},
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

func TestEntriesInANetworkFile(t *testing.T) {
	path, id := filepath.Join(t.TempDir(), "network.toml"), keys.Generate().ID()
	want := File{
		Authorities: []consensus.Authority{{ID: keys.Generate().ID(), Address: "one.test:9030"}},
		Entries: []consensus.Relay{
			{ID: id, Addr: netip.MustParseAddrPort("192.0.2.1:443"), Addr6: netip.MustParseAddrPort("[2001:db8::a]:443")},
			{ID: keys.Generate().ID(), Addr: netip.MustParseAddrPort("192.0.2.2:8443")},
		},
	}
	testkit.Must(0, want.Save(path))
	clean := string(testkit.Must(os.ReadFile(path)))
	if !strings.Contains(clean, "\nversion = 3\n") {
		t.Error("the second release would take the file, and then blame its connection for the entries' silence")
	}
	for _, test := range []struct{ from, to, problem string }{
		{"version = 3", "version = 2", ""},
		{"\n", "\r\n\r\n", ""},
		{"# The authorities", "\ufeff# The authorities", ""},
		{"2001:db8::a", "2001:DB8::A", ""},
		{`"192.0.2.1:443"`, `" [::ffff:192.0.2.1]:443 "`, ""},
		{"192.0.2.1:443", "entry.test:443", "entry 1: address"},
		{"192.0.2.2:8443", "192.0.2.2:0", "entry 2: address"},
		{"[2001:db8::a]", "192.0.2.3", "not an IPv6 address"},
		{want.Entries[1].ID.String(), id.String(), "entry 2 has the same key"},
		{id.String(), "", "entry 1: "},
		{clean, clean + strings.Repeat("[[entry]]\n", maxEntries), "the limit is 256"},
	} {
		testkit.Must(0, os.WriteFile(path, []byte(strings.ReplaceAll(clean, test.from, test.to)), 0o600))
		got, err := Read(path)
		if test.problem == "" && !slices.Equal(got.Entries, want.Entries) || test.problem != "" && (err == nil || !strings.Contains(err.Error(), test.problem)) {
			t.Errorf("with %.80q: got %v, %v", test.to, got, err)
		}
	}
}
