package main

import (
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/lab/testkit"
)

func TestRepliesGoOnPastADamagedFile(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	for _, name := range []string{"spoilt", "sound"} {
		r.write(name, []byte(strings.Repeat(name, 20_000)))
		r.run("is saved", "inbox", "reply", r.stream, "--file", name)
	}
	r.run("is saved", "inbox", "reply", r.stream, "later")
	r.restart(func() { r.check(testkit.Damage(filepath.Join(r.dir, "tips", "store", "PIECES"), []byte("spoilt"))) })
	r.fails(`Saved as \S+sound.*later.*reply 1 was not saved.*damaged. Ask the newsroom`, "replies", "--into", "in")
	r.run("No new replies", "replies", "--into", "in")
}
