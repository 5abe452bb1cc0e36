package authority

import (
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/lab/testkit"
)

func TestAnAuthorityServesTheNetworkPage(t *testing.T) {
	n := startNetwork(t, 4)
	address, relay := n.members[0].seat.Address, n.relays[0].identity.ID().String()
	for path, want := range map[string]string{"/": ">signed<", "/relays": relay, "/relay/" + relay: "<dt>Reachable<dd>yes"} {
		testkit.Eventually(t, want+" at "+path, func() bool {
			body, _ := get(t, address, path)
			return strings.Contains(string(body), want)
		})
	}
	if _, err := get(t, address, "/relay/"+keys.ID{}.String()); err == nil {
		t.Error("it shows a relay that it has never heard of")
	}
}
