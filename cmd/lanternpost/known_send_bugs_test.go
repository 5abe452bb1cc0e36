//go:build knownbugs

package main

import "testing"

func TestKnownBugNeedlessWarnings(t *testing.T) {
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
