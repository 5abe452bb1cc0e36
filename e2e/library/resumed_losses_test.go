package library_test

import (
	"errors"
	"testing"

	"lanternpost"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/lab/resume"
)

// The lab's sources store no ledger, so only the state from before both losses can ask what is gone.
func TestAResumedStreamNamesAllThatTwoLossesInARowHaveTaken(t *testing.T) {
	t.Parallel()
	d, first, second, third, ctx := asked(t), t.TempDir(), t.TempDir(), t.TempDir(), testkit.Context(t)
	d.copyTo(first)
	d.copyTo(third)
	d.send("", "two")
	d.goBackTo(first)
	if _, err := d.stream.Receive(ctx); !errors.As(err, new(*lanternpost.Loss)) {
		t.Fatalf("the first restore gave %v", err)
	}
	d.send("", "three")
	d.copyTo(second)
	d.send("", "four")
	testkit.Must(0, d.stream.Close())
	d.goBackTo(second)

	told := make(chan *message.Loss, 8)
	d.stream = testkit.Must(resume.With(d.client, rig.Resumption{State: resume.State(d.stream), OnLoss: func(loss *message.Loss, _ message.State) { told <- loss }}))
	var loss *message.Loss
	select {
	case <-rig.Inner(d.stream).Done():
		d.goBackTo(third)
		loss = <-told
	case loss = <-told: // on a machine that has paused this test
	}
	if loss == nil || !loss.Messages.Has(4) {
		t.Errorf("message 4 is gone, and the source was told of %v", loss)
	}
}
