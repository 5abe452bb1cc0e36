package sourcecmd

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/internal/base/statedir"
	"lanternpost/internal/directory"
	"lanternpost/internal/testkit"
)

func TestANetworkFileWithOtherAuthoritiesDoesNotForgetTheBridges(t *testing.T) {
	for _, name := range []string{"XDG_CONFIG_HOME", "HOME", "AppData"} {
		t.Setenv(name, t.TempDir())
	}
	folder := func(keys ...string) string { return testkit.Must(statedir.Default(keys, "", directory.SavedHandovers)) }
	bridged, renewed := lanternpost.Config{StateDir: folder("a"), Bridges: []string{"wss://example.org/s"}}, lanternpost.Config{StateDir: folder("a", "b")}
	var plain bridgeFlags
	testkit.Must(0, plain.keepToBridges(bridged))
	for range 2 {
		if plain.keepToBridges(renewed) == nil {
			t.Fatal("it went without bridges")
		}
	}
	testkit.Must(0, bridgeFlags{NoBridge: true}.keepToBridges(renewed))
	testkit.Must(0, os.WriteFile(filepath.Join(renewed.StateDir, "consensus"), []byte("fetched directly"), 0o600))
	if direct, other := plain.keepToBridges(renewed), plain.keepToBridges(lanternpost.Config{StateDir: bridged.StateDir}); direct != nil || other == nil {
		t.Errorf("after --no-bridge, its own folder gives %v, and the other %v", direct, other)
	}
}
