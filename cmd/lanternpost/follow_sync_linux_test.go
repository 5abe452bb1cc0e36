package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestFollowAcknowledgesNothingThatItsFileMayLose(t *testing.T) {
	strace, err := exec.LookPath("strace")
	if err != nil {
		t.Skip("needs strace")
	}
	d, path := newDesk(t), filepath.Join(t.TempDir(), "tips.txt")
	output := testkit.Must(os.Create(path))
	defer output.Close()
	command := d.command("inbox", "follow", "--as", "desk")
	command.Path, command.Args = strace, slices.Concat([]string{strace, "-f", "-o", os.DevNull, "-P", path, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO"}, command.Args)
	command.Stdout = output
	if err := command.Run(); err == nil || !strings.Contains(string(testkit.Must(os.ReadFile(path))), "| hello") {
		t.Fatalf("it ended with %v, although the disk has failed", err)
	}
	d.follow("hello", func() {}, "--as", "desk")
}
