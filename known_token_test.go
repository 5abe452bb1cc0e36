//go:build knownbugs

package lanternpost_test

import (
	"net/http/httptest"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/lab/testkit"
)

func TestKnownBugTokenTooWide(t *testing.T) {
	p, ctx := newSealedPost(t), testkit.Context(t)
	testkit.Must(0, p.open().Send(ctx, lanternpost.Letter{Text: []byte("a tip"), For: "alice"}, nil))
	server := httptest.NewServer(p.Handler(""))
	defer server.Close()
	if inbox.NewRemote(server.URL, testkit.Must(p.AddToken(ctx, "bob", true))).DeleteStream(ctx, p.id()) == nil {
		t.Error("bob has deleted a tip that only alice could open")
	}
}
