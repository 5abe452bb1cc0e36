//go:build knownbugs

package library_test

import (
	"testing"

	"lanternpost/internal/testkit"
)

func TestKnownBugOldLetterArrivesAgain(t *testing.T) {
	for _, kind := range []string{"deleted", "sealed"} {
		u := upgradeSource(t, releases[5]+"-"+kind, "untold.toml")
		u.goBack("with-two")
		before := len(u.held())
		if testkit.Must(0, u.open().Send(testkit.Context(t), letter("k2", "two"), nil)); len(u.held()) > before {
			t.Errorf("the inbox has saved a %s text again under its key", kind)
		}
	}
}
