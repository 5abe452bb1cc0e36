package conversation

import (
	"slices"
	"testing"

	"lanternpost/internal/message"
)

func TestALossLeavesATextWithoutAReceiptToItsSend(t *testing.T) {
	c := Conversation{sends: []record{
		{ID: "killed", Command: "send", Parts: []part{{Name: "third", After: message.Position{Number: 2}}}},
		{ID: "overtaken", Letter: "queued", Parts: []part{{Name: "unsent", After: message.Position{Number: 3, Hash: message.Hash{1}}}}},
	}}
	c.placeTaken("fourth", message.Position{Number: 3})
	lost := func() Gone {
		return c.attribute(&Loss{GoneMessages: Gone{Runs: []Run{{3, 4}}, Latest: true}}).GoneMessages
	}
	if gone := lost(); !slices.Equal(gone.Unfinished, []Run{{3, 3}}) || !slices.Equal(gone.ToSendAgain(), []Run{{4, 4}}) {
		t.Errorf("%+v", gone)
	}
	c.round++
	c.closeEarlier([]string{"killed"})
	if gone := lost(); gone.Latest || !slices.Equal(gone.ToSendAgain(), gone.Runs) {
		t.Errorf("after a reply: %+v", gone)
	}
}
