package conversation

import (
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func TestAnUnprovedInvitationNeedsTheSamePlaceAndReporters(t *testing.T) {
	own, others := seal.Cards{testkit.Must(seal.NewKey("alice")).Card()}, seal.Cards{testkit.Must(seal.NewKey("alice")).Card()}
	c := Conversation{State: newState(), Reporters: own}
	c.formerKeys = []string{c.digest("a key")}
	unsealed, current := c, c
	unsealed.Reporters, current.formerKeys = nil, []string{keys.ID{8}.String()}
	here, succession := message.Address{Key: keys.ID{9}, HostPort: c.State.Inbox.HostPort}, [][]byte{{1}}
	if !c.MayHavePassed(here, succession, own) {
		t.Error("its own is refused")
	}
	for name, taken := range map[string]bool{
		"another place":      c.MayHavePassed(message.Address{Key: here.Key, HostPort: "other.test:1"}, succession, own),
		"other reporters":    c.MayHavePassed(here, succession, others),
		"a first key":        c.MayHavePassed(here, nil, own),
		"no sealing":         unsealed.MayHavePassed(here, succession, nil),
		"a key to check for": current.MayHavePassed(here, succession, own),
	} {
		if taken {
			t.Errorf("it is taken with %s", name)
		}
	}
}
