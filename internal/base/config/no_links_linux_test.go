package config

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestCopiesToTheNameThatItIsGiven(t *testing.T) {
	path := os.Getenv("NAME_TO_COPY_TO")
	if path == "" {
		path = filepath.Join(t.TempDir(), "minutes")
	}
	check(t, CopyNew(path, strings.NewReader("x"), 0o600))
}

func TestAKillWithoutHardLinksLeavesNoLockWithTheFilesName(t *testing.T) {
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("needs strace")
	}
	dir := t.TempDir()
	killed := exec.Command("strace", "-f", "-e", "inject=linkat:error=EPERM", "-e", "inject=/^rename:signal=KILL", os.Args[0], "-test.run=^TestCopiesToTheNameThatItIsGiven$")
	killed.Env = append(os.Environ(), "NAME_TO_COPY_TO="+filepath.Join(dir, "minutes"))
	named := func() []string { paths, _ := filepath.Glob(filepath.Join(dir, "*minutes*")); return paths }
	if output, err := killed.CombinedOutput(); err == nil || named() == nil {
		t.Fatalf("the fault has missed: %v, %s", err, output)
	}
	if check(t, CopyNew(filepath.Join(dir, "other"), strings.NewReader("y"), 0o600)); named() != nil {
		t.Errorf("the next copy has left %v", named())
	}
}
