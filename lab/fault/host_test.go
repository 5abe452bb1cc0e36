//go:build unix

package fault

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lab/scenario"
)

func TestAHostComesBackOnTheDiskThatItsFaultNames(t *testing.T) {
	dir, crashes := t.TempDir(), make(chan error, 16)
	h := &Host{Disk: filepath.Join(dir, "disk"), Backup: filepath.Join(dir, "backup")}
	file, lives := filepath.Join(h.Disk, "lives"), ""
	h.Spawn = func() (*Process, error) {
		before, _ := os.ReadFile(file)
		lives = string(before) + "x"
		testkit.Must(0, os.MkdirAll(h.Disk, 0o700))
		testkit.Must(0, os.WriteFile(file, []byte(lives), 0o600))
		return Spawn(exec.Command("sleep", "60"), filepath.Join(dir, "log"), func(crash error) { crashes <- crash })
	}
	defer h.Kill()
	for _, step := range []struct {
		action scenario.Action
		want   string
	}{
		{scenario.Join, "x"}, {scenario.Backup, "x"}, {scenario.Pause, "x"}, {scenario.Restart, "xx"}, {Stop, "xx"},
		{scenario.Restart, "xxx"}, {scenario.Restore, "xx"}, {scenario.Wipe, "x"},
	} {
		if err := h.Apply(scenario.Fault{Action: step.action}); err != nil || lives != step.want {
			t.Fatalf("after %s the disk has %q, want %q (%v)", step.action, lives, step.want, err)
		}
	}
	for range 4 {
		if crash := <-crashes; crash != nil {
			t.Errorf("a fault passed for a crash: %v", crash)
		}
	}
	testkit.Must(0, testkit.Must(os.FindProcess(h.Process().PID)).Kill())
	if <-crashes == nil {
		t.Error("a crash went unnoticed")
	}
}
