package conversation

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"lanternpost/internal/testkit"
)

// The file's new version fits the limit on sizes, and the overwriting of the one that it has replaced does not.
func TestALetterWhoseQueueFailsLateIsNotInTheOutbox(t *testing.T) {
	const child, limit = "LANTERNPOST_TEST_LIMITED", 100_000
	if os.Getenv(child) == "" { // the limit is the whole process's
		self := exec.CommandContext(t.Context(), testkit.Must(os.Executable()), "-test.run=^"+t.Name()+"$")
		self.Env = append(os.Environ(), child+"=1")
		if said, err := self.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return
	}
	path := filepath.Join(t.TempDir(), "conversation.toml")
	file := testkit.Must(Create(path, newState(), nil))
	testkit.Must(0, os.WriteFile(path, append(testkit.Must(os.ReadFile(path)), bytes.Repeat([]byte("\n"), limit)...), 0o600))
	var before syscall.Rlimit
	testkit.Must(0, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &before))
	testkit.Must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: limit, Max: before.Max}))
	_, err := file.Queue(nil, "key", []byte("tip"), nil)
	testkit.Must(0, errors.Join(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &before), file.Reload()))
	if left := testkit.Must(os.ReadDir(filepath.Dir(path))); !errors.Is(err, syscall.EFBIG) || file.Queued() != nil || len(left) != 1 {
		t.Errorf("%v, with %d letters, and the folder has %v", err, len(file.Queued()), left)
	}
}
