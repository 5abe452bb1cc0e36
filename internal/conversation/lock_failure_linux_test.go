package conversation

import (
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

// The length of the path leaves room for every hidden file but the send's own lock.
func TestASendThatCannotMakeItsLockFails(t *testing.T) {
	const length = 4068
	dir := t.TempDir()
	for len(dir) < length-200 {
		dir = filepath.Join(dir, strings.Repeat("d", 100))
	}
	file := testkit.Must(Create(filepath.Join(dir, strings.Repeat("n", length-len(dir)-1)), newState(), nil))
	if _, err := file.Begin(t.Context(), nil, "k", []byte("tip"), nil); err == nil {
		t.Error("it began without its lock")
	}
}
