package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/lanterntest"
)

func TestSendLeavesNoTextOrFileNameBehind(t *testing.T) {
	network := lanterntest.New(t)
	n, file := newsroom{t, t.TempDir(), network.NetworkFile}, filepath.Join(t.TempDir(), "offshore.pdf")
	n.check(os.WriteFile(file, []byte("offshore accounts"), 0o600))
	n.run("Saved.*Saved", "send", "--to", network.InboxAddress, "--file", file, "The offshore firm is his.")

	if mode := testkit.Must(os.Stat(filepath.Join(n.dir, "conversation.toml"))).Mode(); mode.Perm()&0o077 != 0 {
		t.Errorf("others can read the conversation: %v", mode)
	}
	n.check(filepath.WalkDir(n.dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(path+string(testkit.Must(os.ReadFile(path))), "offshore") {
			t.Errorf("%s holds the text or the file's name", path)
		}
		return err
	}))
}

func TestProxyServesOnlyLoopback(t *testing.T) {
	newsroom{T: t, dir: t.TempDir()}.run("error.*not a loopback address", "proxy", "--listen", "0.0.0.0:0", "--memory-only")
}
