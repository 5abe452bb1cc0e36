//go:build knownbugs

package page

import (
	"testing"

	"lanternpost"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/invitation"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func TestKnownBugACodenameRepeatsAHalfSentLetter(t *testing.T) {
	n, _ := halfSent(t)
	n.call(200, "POST /api/letters", letterWithTwoFiles("second visit", "tip"))
	n.expectTips(alice, "tip", "a: 1", "b: "+secondFile)
}

func TestKnownBugACodenamesUnreadableRepeatIsUntold(t *testing.T) {
	const letter = `{"key":"key","text":"tip"}`
	n := newNewsroom(t, alice)
	words := n.beginCodename()
	n.call(200, "POST /api/letters", letter)
	later := invitation.Invitation{Inbox: n.cfg.Conversation.Invitation.Inbox(), Reporters: seal.Cards{bob.Card()}, Authorities: []network.Authority{{Key: n.inbox.Key(), Address: "127.0.0.1:1"}}}
	text, _, err := later.Encode()
	n.cfg.Conversation.Invitation = testkit.Must(lanternpost.ParseInvitation(testkit.Must(text, err)))
	n.comeBack(words)
	if n.call(200, "POST /api/letters", letter).Warning == "" {
		n.expectTips(bob, "tip")
	}
}
