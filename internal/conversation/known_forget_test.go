//go:build knownbugs

package conversation

import (
	"path/filepath"
	"testing"

	"lanternpost/internal/lab/testkit"
)

func TestKnownBugPageCannotForget(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	own := createEarly(path, nil)
	testkit.Must(0, own.Another().SetKey(NewKey("first")))
	if err := own.EraseOwn(path); err != nil {
		t.Error(err)
	}
}
