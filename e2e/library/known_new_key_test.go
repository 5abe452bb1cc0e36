//go:build knownbugs

package library_test

import (
	"testing"

	"lanternpost/internal/testkit"
)

func TestKnownBugNewKeyIsANewLetter(t *testing.T) {
	p, ctx := newPost(t), testkit.Context(t)
	testkit.Must(0, p.open().Send(ctx, letter("first", "hello"), nil))
	restore := p.restorer()
	testkit.Must(0, p.open().Send(ctx, letter("erased", "tip"), nil))
	first := p.held()[1].ID
	restore()
	testkit.Must(0, p.open().Send(ctx, letter("drawn", "tip"), nil))
	if p.held()[1].ID != first {
		t.Error("the service cannot tell that it has had this text")
	}
}
