package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

// straced runs a command under strace's options, and returns its output and the trace.
func (n newsroom) straced(options []string, args ...string) (output, trace string, _ error) {
	strace, err := exec.LookPath("strace")
	if err != nil {
		n.Skip("needs strace")
	}
	command, file := n.command(args...), filepath.Join(n.TempDir(), "trace")
	command.Path, command.Args = strace, slices.Concat([]string{strace, "-f", "-y", "-o", file}, options, command.Args)
	printed, err := command.CombinedOutput()
	return string(printed), string(testkit.Must(os.ReadFile(file))), err
}

func TestALockThatFailsLateSaysWhichPassphraseHolds(t *testing.T) {
	t.Parallel()
	n, address, _ := ownInbox(t)
	n.run("Saved", "send", "--to", address, "tip")
	n.check(os.WriteFile(filepath.Join(n.dir, "words"), []byte("five words"), 0o600))
	output, _, err := n.straced([]string{"-P", n.dir, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO"}, "lock", "--passphrase-file", "words")
	if err == nil || !strings.Contains(output, "the passphrase has changed") {
		t.Errorf("it ended with %v: %s", err, output)
	}
	n.run("No new replies", "replies", "--passphrase-file", "words")
}

func TestNoPowerCutUndoesForgetting(t *testing.T) {
	t.Parallel()
	n, address, _ := ownInbox(t)
	target := filepath.Join(t.TempDir(), "conversation.toml")
	n.check(os.Symlink(target, filepath.Join(n.dir, "conversation.toml")))
	n.check(os.Mkdir(target+"-files", 0o700))
	n.run("Saved", "send", "--to", address, "tip")
	_, trace, err := n.straced([]string{"-z", "-e", "trace=fsync,unlinkat"}, "forget", "--conversation", filepath.Join(n.dir, "conversation.toml"))
	n.check(err)
	unsynced, removals := map[string]string{}, 0
	for _, call := range regexp.MustCompile(`unlinkat\([^"]*"(.*?)"|fsync\(\d+<(.*?)>`).FindAllStringSubmatch(trace, -1) {
		removed, synced := call[1], call[2]
		if delete(unsynced, removed+synced); removed != "" {
			unsynced[filepath.Dir(removed)] = filepath.Base(removed)
			removals++
		}
	}
	if len(unsynced) > 0 || removals < 4 {
		t.Errorf("of %d removals, these are not on disk: %v", removals, unsynced)
	}
}
