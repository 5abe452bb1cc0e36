//go:build knownbugs

package conversation

import (
	"testing"

	"lanternpost/internal/message"
)

func TestKnownBugReplyNumbersGoBack(t *testing.T) {
	c, failed, other := new(Conversation), message.Hash{15: 1}, message.Hash{15: 2}
	c.BeginReading().Take(message.Position{Number: 1, Hash: failed}, false)
	restored := c.BeginReading()
	first, _ := restored.Take(message.Position{Number: 1, Hash: other}, false)
	second, _ := restored.Take(message.Position{Number: 2, Hash: failed}, false)
	if second.Number < first.Number {
		t.Errorf("reply %d follows reply %d", second.Number, first.Number)
	}
}
