package library_test

import (
	"fmt"
	"testing"

	"lanternpost"
	"lanternpost/internal/conversation"
	"lanternpost/internal/testkit"
)

func TestALetterThatLeavesTheOutboxWhileItsLossIsToldIsNamedAgain(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	restore := p.restorer()
	testkit.Must(0, p.open().Send(testkit.Context(t), letter("sent", "sent"), nil))
	p.crashAtReceipt("tip")
	restore()
	var told []string
	p.cfg.OnLoss = func(loss *lanternpost.Loss) error {
		if told = append(told, fmt.Sprint(loss.Messages)); len(told) > 1 {
			return nil
		}
		flush := testkit.Must(conversation.Open(p.cfg.Path, nil)) // which had the receipt, and has tired of waiting for its turn
		letters := []*conversation.Sending{testkit.Must(flush.OpenLetter(flush.Queued()[0]))}
		defer letters[0].Close()
		return flush.Retire(letters, 0)
	}
	if testkit.Must(0, meetLoss(testkit.Context(t), p.open())); fmt.Sprint(told) != "[[[1 1]] [[1 2]]]" {
		t.Errorf("it was told to send again %v", told)
	}
}
