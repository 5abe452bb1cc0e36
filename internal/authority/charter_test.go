package authority

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

func TestAnInboxsAddressIsADestination(t *testing.T) {
	inbox, members := keys.Generate().ID().String()+"@tips.example.org:7400", []Member{{keys.Generate().ID(), "a:1", "a:2"}}
	found := func(destination string) (Charter, error) {
		return NewCharter(members, Rules{Epoch: config.Duration(time.Hour), Destinations: []string{destination}}, Probing{})
	}
	charter := testkit.Must(found(" " + inbox))
	want := []string{"tips.example.org:7400"}
	if !slices.Equal(charter.Destinations, want) {
		t.Errorf("exits may reach %q", charter.Destinations)
	}
	for _, useless := range []string{
		inbox[1:], "*.example.org:1", "a b:1", "bücher.example:1", "10.0.0.0/33:1", "tcp://example.org:1",
		"192.0.2.256:1", "192.0.2.01:1", "192.0.2:1", "tips..example.org:1", "example.org..:1", "[::ffff:192.0.2.0/120]:1",
	} {
		if _, err := parseDestination(useless); err == nil {
			t.Errorf("%q may be allowed", useless)
		}
		if _, err := found(useless); err == nil {
			t.Errorf("founded a network whose exits reach only %q", useless)
		}
	}

	// Earlier releases wrote such charters.
	dir := t.TempDir()
	charter.Destinations = []string{inbox, "*.example.org:1"}
	check(t, charter.Save(dir))
	if got := testkit.Must(LoadCharter(filepath.Join(dir, CharterFile))); got.Destinations[0] != want[0] || got.checkHosts() == nil {
		t.Errorf("a stored charter has %q, and warns of %q", got.Destinations, got.Warnings())
	}
}
