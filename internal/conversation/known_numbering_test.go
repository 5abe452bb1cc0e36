//go:build knownbugs

package conversation

import (
	"testing"

	"lanternpost/internal/message"
)

func TestKnownBugRepliesRepeatUnderANewNumber(t *testing.T) {
	c := Conversation{replies: fullNumbering(maxReplies)}
	next, _ := c.BeginReading().Take(message.Position{Hash: idOf(maxReplies + 1)}, false)
	c.NoteShown(next)
	if again, _ := c.BeginReading().Take(message.Position{Hash: idOf(1)}, false); again.Number != 1 {
		t.Errorf("reply 1 comes again as %d", again.Number)
	}
}
