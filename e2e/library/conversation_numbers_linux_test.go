package library_test

import (
	"testing"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestAKillWhileANumberIsBeingStoredLeavesNoGap(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	killed := testkit.Must(conversation.Open(a.cfg.Path, nil))
	testkit.Must(0, killed.Update(func(c *conversation.Conversation) {
		lost, _ := c.BeginReading().Take(message.Position{Number: 1, Hash: message.Hash{15: 1}}, false)
		killed.Claim(lost.Number)
	}))
	a.postText("other")
	a.expectNew("1 other")
}
