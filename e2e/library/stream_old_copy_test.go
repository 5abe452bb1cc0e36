package library_test

import (
	"errors"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lab/resume"
)

// asked returns a desk whose stream has had a receipt.
func asked(t *testing.T) *desk {
	d := newDesk(t)
	testkit.Must(0, testkit.Must(d.stream.Send(t.Context(), []byte("ask"))).Wait(testkit.Context(t)))
	return d
}

func TestAnOldCopyOfAStateNoticesThatADeletedReplyIsBack(t *testing.T) {
	t.Parallel()
	d, backup, ctx := asked(t), t.TempDir(), testkit.Context(t)
	old := resume.State(d.stream)
	testkit.Must(d.Post(ctx, inbox.Outgoing{Stream: streamID(d.stream), Body: []byte("thanks"), Erase: true}))
	d.copyTo(backup)
	d.stream.Keep(testkit.Must(d.stream.Receive(ctx)))
	testkit.Must(0, errors.Join(d.stream.Flush(ctx), d.stream.Close()))
	d.stream = testkit.Must(resume.Stream(d.client, old))
	first := testkit.Must(d.stream.Receive(ctx))
	d.goBackTo(backup)
	if again := testkit.Must(d.stream.Receive(ctx)); !first.Withdrawn || string(again.Body) != "thanks" {
		t.Error("the old copy has passed a reply that the inbox holds again")
	}
}
