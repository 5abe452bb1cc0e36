package lanternpost

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

// A new user's first write holds no entry yet, and so looks like a file that has expired.
func TestPruningLeavesAWriteInProgressAlone(t *testing.T) {
	files, name := &userFiles{dir: t.TempDir()}, strings.Repeat("ab", nameSize)
	written, pruned := filepath.Join(files.dir, "."+name+".1.unfinished"), make(chan struct{})
	const live = `{"version":3,"entries":[{"until":"2999-01-01T00:00:00Z"}]}`
	err := config.UpdateSecret(filepath.Join(files.dir, name), func([]byte) ([]byte, error) {
		testkit.Must(0, os.WriteFile(written, []byte(`{"version":3}`), 0o600))
		go func() { files.prune(t.Context(), time.Now()); close(pruned) }()
		time.Sleep(100 * time.Millisecond)
		_, err := os.Stat(written)
		return []byte(live), err
	})
	<-pruned
	if kept, _ := os.ReadFile(filepath.Join(files.dir, name)); err != nil || string(kept) != live {
		t.Errorf("the file holds %q, and its write met %v", kept, err)
	}
}
