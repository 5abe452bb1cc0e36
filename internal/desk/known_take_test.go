//go:build knownbugs

package desk

import (
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
)

func TestKnownBugDeletionPassesATakeThatRetentionHasEnded(t *testing.T) {
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, false), n.newSource().send("", "first word")
	testkit.Must(0, b.Assign(n.ctx, s.id, 0, "bob"))
	s.send("", "more")
	take := testkit.Must(reporter.Replies(n.ctx, a.Remote, inbox.NotesStream))[0]
	testkit.Must(0, n.inbox.Withdraw(n.ctx, inbox.NotesStream, take.Ref)) // as retention does
	if a.delete(s) == nil {
		t.Error("a tip is deleted that its source's taker has not seen")
	}
}
