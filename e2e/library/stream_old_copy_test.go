package library_test

import (
	"errors"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

// asked returns a desk whose stream has had a receipt.
func asked(t *testing.T) *desk {
	d := newDesk(t)
	testkit.Must(0, testkit.Must(d.stream.Send(t.Context(), []byte("ask"))).Wait(testkit.Context(t)))
	return d
}

// noticesRestore reports whether a stream that is resumed from a state meets a loss, once the inbox is back at a backup.
func (d *desk) noticesRestore(backup string, state lanternpost.StreamState) bool {
	testkit.Must(0, errors.Join(d.stream.Close(), d.Close()))
	d.start(backup)
	_, err := testkit.Must(d.client.ResumeStream(state)).Waiting(testkit.Context(d.t))
	return errors.Is(err, lanternpost.ErrInboxLost)
}

func TestAnOldCopyOfAStateNoticesThatADeletedReplyIsBack(t *testing.T) {
	t.Parallel()
	d, backup, ctx := asked(t), t.TempDir(), testkit.Context(t)
	old := d.stream.State()
	testkit.Must(d.Post(ctx, inbox.Outgoing{Stream: streamID(d.stream), Body: []byte("thanks"), Erase: true}))
	d.copyTo(backup)
	d.stream.Keep(testkit.Must(d.stream.Receive(ctx)).Number)
	testkit.Must(0, errors.Join(d.stream.Flush(ctx), d.stream.Close()))
	d.stream = testkit.Must(d.client.ResumeStream(old))
	if !testkit.Must(d.stream.Receive(ctx)).Withdrawn || !d.noticesRestore(backup, d.stream.State()) {
		t.Error("the old copy has passed a reply that the inbox holds again")
	}
}
