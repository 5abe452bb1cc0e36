package conversation

import (
	"slices"
	"testing"

	"lanternpost/internal/message"
)

func TestALossIsNotCountedFromTheEndOnceARecordIsGone(t *testing.T) {
	c := Conversation{round: 1, sends: []record{{ID: "killed", Command: "send", Parts: []part{{Name: "third", After: message.Position{Number: 2}}}}}}
	c.closeEarlier([]string{"killed"})
	gone := c.attribute(&Loss{GoneMessages: Gone{Runs: []Run{{3, 4}}, Latest: true}}).GoneMessages
	if gone.Latest || !slices.Equal(gone.ToSendAgain(), gone.Runs) {
		t.Errorf("%+v", gone)
	}
}
