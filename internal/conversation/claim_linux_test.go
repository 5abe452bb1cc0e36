package conversation

import (
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestASkippedNumberIsFreedOnlyIfNoCommandHasUsedIt(t *testing.T) {
	for name, test := range map[string]struct {
		used []bool
		next uint64
	}{"unused": {[]bool{false}, 1}, "unused twice": {[]bool{false, false}, 1}, "used": {[]bool{true}, 2}, "used first": {[]bool{true, false}, 2}, "used last": {[]bool{false, true}, 2}} {
		f := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), message.NewState(message.Address{HostPort: "inbox.test:1"}, time.Now()), nil))
		claim := func(id uint64) (taken Numbered, claim Claim) {
			testkit.Must(0, f.Update(func(c *Conversation) {
				taken, _ = c.BeginReading().Take(message.Position{Hash: idOf(id)}, false)
				claim = f.Claim(taken.Number)
			}))
			return taken, claim
		}
		var paused []Claim
		for _, used := range test.used {
			if _, own := claim('x'); !used {
				paused = append(paused, own)
			} else if !testkit.Must(f.Use(own)) {
				t.Errorf("%s: a fresh claim does not hold", name)
			}
		}
		testkit.Must(0, f.FreeSkipped([]uint64{2}))
		if other, _ := claim('y'); other.Number != test.next {
			t.Errorf("%s: the other reply is number %d", name, other.Number)
		}
		for _, late := range paused {
			if holds := testkit.Must(f.Use(late)); holds != (test.next == 2) {
				t.Errorf("%s: a command that was only paused may show its reply: %t", name, holds)
			}
		}
	}
}
