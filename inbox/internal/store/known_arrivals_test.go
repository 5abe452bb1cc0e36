//go:build knownbugs

package store

import (
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

// The source keeps every text, and downloads none of the files between them.
func TestKnownBugReceivedRepliesCalledUnreceived(t *testing.T) {
	const texts = remembered + 10
	p, s, ctx := start(t, newMemory(), roomy), newSource(1), t.Context()
	p.send(s)
	for range texts {
		testkit.Must(p.replyFile(s, "file", ""))
		testkit.Must(p.Reply(ctx, s.id, []byte("text"), ""))
	}
	s.Taken, s.Kept = testkit.Must(p.Replies(ctx, s.id, 2*texts-1, 1))[0].Position, 2*texts
	p.send(s)
	if received := testkit.Must(p.Streams(ctx, message.StreamID{}, 1))[0].RepliesReceived; received != texts {
		t.Errorf("%d of %d texts count as received", received, texts)
	}
	testkit.Must(0, p.Withdraw(ctx, s.id, 2))
	if !testkit.Must(p.Replies(ctx, s.id, 1, 1))[0].Taken {
		t.Error("the first text is no longer taken once it is deleted")
	}
}
