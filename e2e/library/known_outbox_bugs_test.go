//go:build knownbugs

package library_test

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

func TestKnownBugSendRepeatsFromAnOldOutbox(t *testing.T) {
	p, backup := newPost(t), t.TempDir()
	talk := p.open()
	queue(talk, "tip")
	testkit.Must(0, os.CopyFS(backup, os.DirFS(p.home)))
	testkit.Must(0, talk.Send(testkit.Context(t), letter("", "other"), nil))
	p.flushAndExpect(talk, "other tip")
	p.cfg.Path = filepath.Join(backup, "conversation.toml")
	p.flushAndExpect(p.open(), "other tip")
}
