package conversation

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"lanternpost/internal/testkit"
)

// The disk takes no write, but lets a name be removed. The limit would hit go test's own log too, so the test has a process to itself.
func TestASendThatFailsToFinishIsRepeated(t *testing.T) {
	const alone = "LANTERNPOST_TEST_ALONE"
	if os.Getenv(alone) == "" {
		child := exec.CommandContext(t.Context(), testkit.Must(os.Executable()), "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), alone+"=1")
		if output, err := child.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("--- PASS")) {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	file := testkit.Must(Create(filepath.Join(t.TempDir(), "conversation.toml"), newState(), nil))
	first, begun := beginFiles(t, file, "minutes")
	testkit.Must(0, first.End())
	var usual syscall.Rlimit
	testkit.Must(0, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	testkit.Must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: usual.Max}))
	err := first.Finish()
	testkit.Must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual))
	if err == nil {
		t.Fatal("the note was blanked")
	}
	if second, uploads := beginFiles(t, file, "minutes"); !second.Repeats || !slices.Equal(uploads, begun) {
		t.Errorf("the next command: %+v", second)
	}
}
