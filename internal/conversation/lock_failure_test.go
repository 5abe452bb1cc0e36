package conversation

import (
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/lab/testkit"
)

// The name leaves room for every hidden file but the send's own lock.
func TestASendThatCannotMakeItsLockFails(t *testing.T) {
	file := testkit.Must(Create(filepath.Join(t.TempDir(), strings.Repeat("n", 228)), newState(), nil))
	if _, err := file.Begin(t.Context(), []byte("tip"), nil); err == nil {
		t.Error("it began without its lock")
	}
}
