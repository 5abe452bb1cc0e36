package page

import (
	"slices"
	"testing"

	"lanternpost"
	"lanternpost/internal/conversation"
)

func TestThePageAsksForNothingAgainThatTheOutboxSendsAgain(t *testing.T) {
	lost := func(first uint64) *lanternpost.Loss {
		return &lanternpost.Loss{GoneMessages: lanternpost.Gone{Runs: []conversation.Run{{first, 3}}, Queued: []conversation.Run{{3, 3}}}}
	}
	b := newBoard()
	b.Entries = []entry{{Letter: "third", Status: statusQueued, Text: "three", Message: 3}}
	if err := b.showLoss(lost(3), 0); err != nil || b.Loss != nil || b.Entries[0].Message != 0 {
		t.Errorf("for a loss of only the queued text, it shows %+v and %+v: %v", b.Loss, b.Entries, err)
	}
	if err := b.showLoss(lost(2), 0); err == nil || !slices.Equal(b.Loss.Messages.Runs, [][2]uint64{{2, 2}}) {
		t.Errorf("for a loss of an earlier one too, it shows %+v: %v", b.Loss, err)
	}
}
