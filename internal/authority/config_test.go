package authority

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

func TestMain(m *testing.M) {
	testkit.MostlyWaits()
	m.Run()
}

func foundOne(t *testing.T) Seat {
	seat := Seat{Dir: t.TempDir(), Identity: keys.FromSeed([32]byte{1}), Address: "one.example:9030", PeerAddress: "one.example:9031"}
	testkit.Must(Found([]Seat{seat}, Rules{Epoch: config.Duration(testEpoch), Destinations: []string{"inbox.example:443"}}, Probing{}))
	return seat
}

func TestFoundingIsRepeatableAndReplacesNoKey(t *testing.T) {
	one, other := foundOne(t), foundOne(t)
	for _, name := range []string{ConfigFile, CharterFile, NetworkFile, MemberFile} {
		if a, b := testkit.Must(os.ReadFile(filepath.Join(one.Dir, name))), testkit.Must(os.ReadFile(filepath.Join(other.Dir, name))); string(a) != string(b) {
			t.Errorf("%s differs:\n%s\n%s", name, a, b)
		}
	}
	one.Identity = nil
	if _, err := Init(one); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Init: %v", err)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range []struct{ file, old, new, want string }{
		{ConfigFile, "\n", "\r\n", ""},
		{CharterFile, "version", "\uFEFF\r\nversion", ""},
		{ConfigFile, "peer_listen", "peerlisten", `unknown key "peerlisten"`},
		{ConfigFile, "9031", "9030", "a port each"},
		{ConfigFile, "1 Gbit/s", "1000", "not a rate"},
		{ConfigFile, `"0.0.0.0:9030"`, `"9030"`, "listen:"},
		{CharterFile, "version = 1", "version = 2", "version"},
		{CharterFile, `"1s"`, `"10ms"`, "epoch:"},
		{CharterFile, "inbox.example:443", "inbox.example", "destinations:"},
		{CharterFile, "one.example:9031", "one.example", "peer_address:"},
		{CharterFile, keys.FromSeed([32]byte{1}).ID().String(), keys.Generate().ID().String(), "does not list this authority"},
	} {
		dir := foundOne(t).Dir
		path := filepath.Join(dir, c.file)
		check(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(testkit.Must(os.ReadFile(path))), c.old, c.new)), 0o600))
		cfg, err := Load(filepath.Join(dir, ConfigFile))
		if err == nil {
			_, _, err = cfg.Open()
		}
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q for %q: got %v, want %q", c.new, c.old, err, c.want)
		}
	}
}
