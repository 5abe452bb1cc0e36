package inboxcmd

import (
	"net/netip"
	"slices"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/directory/consensus"
)

func TestEachOfAnInboxsAddressesIsChecked(t *testing.T) {
	doc := &consensus.Document{
		Destinations: []string{"tips.example.org:7400", "10.0.0.5:*"},
		Relays:       []consensus.Relay{{Addr: netip.MustParseAddrPort("203.0.113.9:8443")}},
	}
	if got := obstacles(inbox.Config{Listen: ":7400", Address: "Tips.example.org:7400"}, doc); got != nil {
		t.Errorf("got %v", got)
	}
	got := obstacles(inbox.Config{Address: "tips.example.org:7400", OwnAddress: "10.0.0.5:7400", MoveTo: "new.example.org:7400"}, doc)
	if want := []obstacle{{"own_address", "10.0.0.5:7400", true}, {"move_to", "new.example.org:7400", false}}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
