package conversation

import (
	"errors"
	"testing"

	"lanternpost/internal/message"
)

func TestOnlyPassLossStoresALoss(t *testing.T) {
	began := newState()
	c, passed := Conversation{State: began}, began
	passed.Losses++
	if err := c.Advance(began, passed); !errors.Is(err, message.ErrOvertaken) || c.State != began {
		t.Errorf("Advance gave %v, and stored %d losses", err, c.State.Losses)
	}
	if err := c.PassLoss(Finding{}, new(message.Loss), began, passed); err != nil || c.State.Losses != 1 {
		t.Errorf("PassLoss gave %v, and stored %d losses", err, c.State.Losses)
	}
}
