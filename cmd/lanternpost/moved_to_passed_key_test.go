package main

import (
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestMovingLeadsBackToNoKeyThatTheConversationHasSkipped(t *testing.T) {
	t.Parallel()
	n := invitedBetweenTwoKeys(t)
	n.run("Saved", "send", "-i", "first.txt", "two")
	retired := testkit.Must(message.ParseAddress(testkit.Must(lanternpost.LoadInvitation(filepath.Join(n.dir, "invitation.txt"))).Inbox()))
	file := testkit.Must(conversation.Open(filepath.Join(n.dir, "conversation.toml"), nil))
	present := file.State.Inbox
	if file.MoveTo(retired); file.State.Inbox != present {
		t.Error("the conversation trusts a retired key again")
	} else if !file.Knows(retired) {
		t.Error("the address that it has just taken is another inbox's from now on")
	}
}
