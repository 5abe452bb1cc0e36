package library_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestAConversationWorksUnderTheLongestNames(t *testing.T) {
	p, folder := newSealedPost(t), t.TempDir()
	for _, length := range []int{205, 230, 255} {
		p.cfg.Path = filepath.Join(folder, strings.Repeat("a", length))
		testkit.Must(0, p.open().Send(testkit.Context(t), p.onDisk("tip", 10), nil))
		before := len(p.held())
		queue(p.open(), "queued")
		if testkit.Must(0, p.open().Flush(testkit.Context(t))); len(p.held()) != before+1 {
			t.Errorf("with a name of %d bytes, a queued letter has not arrived once", length)
		}
		testkit.Must(0, p.open().Forget())
		if left := testkit.Must(os.ReadDir(folder)); len(left) > 0 {
			t.Errorf("with a name of %d bytes, forgetting leaves %v", length, left)
		}
	}
}
