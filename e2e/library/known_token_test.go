//go:build knownbugs

package library_test

import (
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

func TestKnownBugTokenTooWide(t *testing.T) {
	p, ctx := newSealedPost(t), testkit.Context(t)
	testkit.Must(0, p.open().Send(ctx, lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("a tip"), For: "alice"}, nil))
	if remote, _ := p.deskOf(bob); len(testkit.Must(remote.ReadStream(ctx, p.id(), inbox.Ref{}, 0))[0].Body) > 0 {
		t.Error("bob has fetched an envelope that only alice can open")
	}
}
