package conversation

import (
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// The slower command's loss is a second restore, which has taken the other's message too.
func TestASlowerCommandsLossPassesNoMessageThatItNeverKnew(t *testing.T) {
	began := newState()
	c, reached := Conversation{State: began}, began
	own := message.Position{Number: 2, Hash: message.Hash{1}}
	c.State.Losses, c.State.Saved = 1, own
	reached.Losses, reached.Saved = 1, message.Position{Number: 7, Hash: message.Hash{2}}
	if testkit.Must(0, c.PassLoss(Finding{}, new(message.Loss), began, reached)); c.State.Saved != own {
		t.Errorf("the conversation has gone on to message %d", c.State.Saved.Number)
	}
}

func TestASlowerCommandAdoptsNoMessageInPlaceOfAnothers(t *testing.T) {
	for number := uint64(2); number <= 3; number++ {
		began := newState()
		began.Saved.Number = 1
		c, reached := Conversation{State: began}, began
		own := message.Position{Number: 2, Hash: message.Hash{1}}
		c.State.Adopt(own)
		c.AdoptInto(&reached, message.Position{Number: number, Hash: message.Hash{2}})
		if testkit.Must(0, c.Advance(began, reached)); c.State.Saved != own {
			t.Errorf("the conversation has gone on to %v", c.State.Saved)
		}
	}
}
