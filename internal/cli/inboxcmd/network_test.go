package inboxcmd

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/directory/consensus"
)

func TestEachOfAnInboxsAddressesIsChecked(t *testing.T) {
	doc := &consensus.Document{
		Destinations: []string{"tips.example.org:7400", "10.0.0.5:*"},
		Relays:       []consensus.Relay{{Addr: netip.MustParseAddrPort("203.0.113.9:8443")}},
	}
	if got := obstacles(inbox.Config{Listen: ":7400", Address: "Tips.example.org:7400"}, nil, doc); got != nil {
		t.Errorf("got %v", got)
	}
	got := obstacles(inbox.Config{Address: "tips.example.org:7400", OwnAddress: "10.0.0.5:7400", MoveTo: "new.example.org:7400"}, nil, doc)
	if want := []obstacle{{"own_address", "10.0.0.5:7400", true}, {"move_to", "new.example.org:7400", false}}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestStatusNamesAClockThatDiffers(t *testing.T) {
	got := clockLines([]inbox.MachineStatus{{Peer: "a", ClockAheadSeconds: 28799}, {Peer: "b", ClockAheadSeconds: 2}, {Peer: "c", ClockAheadSeconds: -60}})
	if len(got) != 2 || !strings.Contains(got[0], "a is about 8h0m0s ahead of") || !strings.Contains(got[1], "c is about 1m0s behind") {
		t.Errorf("got %q", got)
	}
}
