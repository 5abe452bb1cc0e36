package authority

import (
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/directory"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/testkit"
)

func TestAnOperatorsOwnWayToAnAuthorityStaysOutOfTheNetworkFile(t *testing.T) {
	n := startNetwork(t, 1)
	n.advance(1) // which carries the signed addresses
	signed, ways := n.charter.Members[0].Address, n.charter.Authorities()
	ways[0].Address = "[::ffff:" + strings.Replace(signed, ":", "]:", 1)
	for filed, want := range map[string]string{signed: signed, "": signed, "127.0.0.1:1": signed, "one.example:9030": "one.example:9030"} {
		old := network.File{Authorities: slices.Clone(ways)}
		old.Authorities[0].Address = filed
		if got := testkit.Must(directory.RenewThrough(testkit.Context(t), old, ways, nil)).Authorities[0].Address; got != want {
			t.Errorf("a file that had %q now has %q", filed, got)
		}
	}
}
