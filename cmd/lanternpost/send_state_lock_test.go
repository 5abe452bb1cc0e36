package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

func TestASendKeepsItsTimeoutBesideACommandThatIsStuckInTheStateFolder(t *testing.T) {
	r, address, _ := ownInbox(t)
	r.dir = testkit.QuietDir(t) // so that only the lock can make it wait
	r.run("Saved", "send", "--to", address, "one")
	for _, file := range []string{"entry", "consensus"} {
		r.check(os.Mkdir(filepath.Join(r.dir, file), 0o700))
		defer testkit.Must(config.Lock(r.Context(), filepath.Join(r.dir, file, file), "update"))()
		began, said := time.Now(), new(strings.Builder)
		send := r.command("send", "--state-dir", file, "--timeout", "1s", "two")
		send.Stderr = said
		_ = send.Run()
		// On a busy machine it may give up before it has anything to write.
		if took := time.Since(began); took > 10*time.Second || strings.Contains(said.String(), "locking") && !strings.Contains(said.String(), "another program") {
			t.Errorf("with the %s held, it took %v and said: %s", file, took, said)
		}
	}
}
