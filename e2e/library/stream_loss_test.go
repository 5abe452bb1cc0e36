package library_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
)

func TestAWatcherIsToldOfALossOnlyOnceItReads(t *testing.T) {
	t.Parallel()
	network, ctx := sharedNetwork(t), testkit.Context(t)
	client := network.NewClient(t)
	// The inbox knows nothing of this state's message, as after an empty start.
	ahead := message.NewState(testkit.Must(message.ParseAddress(network.InboxAddress)), time.Now())
	ahead.Saved.Number, ahead.Marks = 1, message.SetOf(message.Mark{}.Next())
	state := testkit.Must(lanternpost.ParseStreamState(ahead.Text()))

	unread := testkit.Must(client.ResumeStream(state))
	updates := unread.Watch(ctx)
	testkit.Eventually(t, "the loss", func() bool {
		status, _ := rig.Inner(unread).Status()
		return status.Ended
	})
	if err := unread.Close(); !errors.Is(err, lanternpost.ErrInboxLost) || unread.State() != state {
		t.Fatalf("Close gave %v, or the state has moved", err)
	}
	var last lanternpost.StreamStatus
	for last = range updates {
		continue
	}
	if !errors.Is(last.Problem, lanternpost.ErrInboxLost) {
		t.Fatalf("the stream ended with %v", last.Problem)
	}
	if _, err := testkit.Must(client.ResumeStream(unread.State())).Waiting(ctx); err != nil {
		t.Errorf("the state has not passed the loss: %v", err)
	}
}
