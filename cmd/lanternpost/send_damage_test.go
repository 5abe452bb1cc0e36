package main

import (
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func (r *restorable) damage(text string) {
	r.restart(func() { r.check(testkit.Damage(filepath.Join(r.dir, "tips", "store", "PIECES"), []byte(text))) })
}

func TestRepliesGoOnPastADamagedFile(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	for _, name := range []string{"spoilt", "sound"} {
		r.write(name, []byte(strings.Repeat(name, 20_000)))
		r.run("is saved", "inbox", "reply", r.stream, "--file", name)
	}
	r.run("is saved", "inbox", "reply", r.stream, "later")
	r.damage("spoilt")
	r.fails(`later.*Saved as \S+sound.*reply \w{8} was not saved.*damaged. Ask the newsroom`, "replies", "--into", "in")
	r.run("No new replies", "replies", "--into", "in")
}

func TestReadingGoesOnPastADamagedReplyAndNamesIt(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	r.run("Saved", "send", "question")
	r.run("is saved", "inbox", "reply", r.stream, strings.Repeat("spoilt", 12_000))
	r.damage("spoilt")
	r.fails("question.*reply 1-[0-9a-f]+ to stream "+r.stream, "inbox", "read", r.stream)
}
