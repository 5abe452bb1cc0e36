//go:build unix && knownbugs

package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/lab/testkit"
)

func TestKnownBugStateLockOutlastsTimeout(t *testing.T) {
	r := newRestorable(t)
	r.check(os.Mkdir(filepath.Join(r.dir, "state"), 0o700))
	defer testkit.Must(config.Lock(r.Context(), filepath.Join(r.dir, "state", "entry"), "update"))()
	send := r.command("send", "--state-dir", "state", "--timeout", "1s", "two")
	r.check(send.Start())
	limit := time.AfterFunc(10*time.Second, func() { _ = send.Process.Kill() })
	if _ = send.Wait(); !limit.Stop() {
		t.Error("a send with a timeout of 1 s waited 10 s for a command that was saving its entry")
	}
}
