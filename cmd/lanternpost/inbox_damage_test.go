package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func withDamagedText(t *testing.T) *restorable {
	r := newRestorable(t)
	r.run("Saved", "send", strings.Repeat("spoilt ", 12_000))
	r.run("Saved", "send", "afterwards")
	r.damage("spoilt")
	return r
}

func TestReadingGoesOnPastADamagedTextAndItsSourceIsTold(t *testing.T) {
	t.Parallel()
	r := withDamagedText(t)
	r.fails(`one.*afterwards.*message \S+ cannot be read`, "inbox", "read", r.stream)
	r.fails(`Send again message 2\.`, "replies")
	r.run("No new replies", "replies")
}

func TestABackupHasAllButADamagedTextAndNamesThat(t *testing.T) {
	t.Parallel()
	r := withDamagedText(t)
	r.fails(`Wrote all.tar.*all but what is damaged.*message \S+ cannot be read`, "inbox", "backup", "all.tar")
	r.restart(func() {
		r.check(os.RemoveAll(filepath.Join(r.dir, "tips", "store")))
		r.run("", "inbox", "restore", "all.tar")
	})
	r.fails(`Send again message 2\.`, "replies")
	r.fails(`one.*afterwards.*before the store was backed up; message \S+ cannot be read`, "inbox", "read", r.stream)
}

func TestDamageHidesNoSoundReply(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	r.run("Saved", "send", strings.Repeat("spoilt ", 12_000))
	r.run("is saved", "inbox", "reply", r.stream, strings.Repeat("rotten", 12_000))
	r.run("is saved", "inbox", "reply", r.stream, "a sound reply")
	r.damage("spoilt")
	r.fails(`a sound reply.*message \S+ cannot be read`, "inbox", "read", r.stream)
	r.damage("rotten")
	r.fails(`a sound reply.*message \S+ cannot be read.*reply \S+ to stream \S+ cannot be read`, "inbox", "read", r.stream)
}
