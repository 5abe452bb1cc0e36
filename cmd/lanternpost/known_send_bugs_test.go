//go:build knownbugs

package main

import (
	"path/filepath"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

func stoppedWhileWaiting(t *testing.T) *restorable {
	r := newRestorable(t)
	kill, _ := r.startWaiting("send", "--wait", "yes")
	kill()
	return r
}

func (r *restorable) readAReply() {
	r.run("is saved", "inbox", "reply", r.stream, "thanks")
	r.run("thanks", "replies")
}

func TestKnownBugSendRepeats(t *testing.T) {
	for name, meanwhile := range map[string]func(*restorable){
		"after a reply": (*restorable).readAReply,
		"after a kill between erasing its record and exiting": func(r *restorable) {
			r.check(testkit.Must(config.Notes(filepath.Join(r.dir, "conversation.toml")))[0].Blank())
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := stoppedWhileWaiting(t)
			meanwhile(r)
			r.run("Saved", "send", "yes")
			r.expectHeld("one yes")
		})
	}
}

func TestKnownBugNeedlessWarnings(t *testing.T) {
	t.Run("of a double, for a new text", func(t *testing.T) {
		r := stoppedWhileWaiting(t)
		r.readAReply()
		r.run("^Saved", "send", "something new")
	})
	t.Run("of a loss, once a restore has brought back what was lost", func(t *testing.T) {
		r := newRestorable(t)
		r.backUp()
		r.run("Saved", "send", "two")
		r.copyStore("tips/store", "later")
		r.restore()
		r.fails("message 2", "replies")
		r.copyStore("later", "tips/store")
		r.run("Saved", "send", "three")
		r.restore()
		r.fails(`\(message 3\)\.\nlanternpost`, "replies")
	})
}
