package conversation

import (
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// What fails a handler, such as a full disk, may fail the next write too.
func TestAFailedHandlersNumberIsFreedThoughTheFileCannotBeWritten(t *testing.T) {
	for handlers, want := range map[int]uint64{1: 1, 2: 2} { // a second one may have stored the reply
		f := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), newState(), nil))
		var claim Claim
		for range handlers {
			testkit.Must(0, f.Update(func(c *Conversation) {
				c.BeginReading().Take(message.Position{Number: 1, Hash: message.Hash{15: 1}}, false)
				claim = f.Claim(1)
			}))
			testkit.Must(f.Use(claim))
		}
		writable := testkit.Must(f.TakeTurn(t.Context(), "update"))
		f.Timeout = time.Millisecond
		f.Release(claim)
		writable()
		testkit.Must(0, f.FreeSkipped([]uint64{2}))
		if other, _ := f.BeginReading().Take(message.Position{Number: 1, Hash: message.Hash{15: 2}}, false); other.Number != want {
			t.Errorf("after %d handlers and a restore, another reply gets number %d", handlers, other.Number)
		}
	}
}
