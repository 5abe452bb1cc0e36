package library_test

import (
	"os"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

func TestAnOldCopyGetsADeletedReplyThatARestoreBringsBack(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	old := testkit.Must(os.ReadFile(a.cfg.Path))
	testkit.Must(a.Post(t.Context(), inbox.Outgoing{Stream: a.id(), Body: []byte("thanks"), Erase: true}))
	restore := a.snapshot()
	a.expectNew("thanks")
	testkit.Eventually(t, "it is erased", func() bool { a.expectNew(); return testkit.Must(a.Replies(t.Context(), a.id(), 0, 0))[0].Withdrawn })
	testkit.Must(0, os.WriteFile(a.cfg.Path, old, 0o600))
	a.expectNew("")
	restore()
	a.expectNew("thanks")
}
