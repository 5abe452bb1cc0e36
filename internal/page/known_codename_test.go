//go:build knownbugs

package page

import (
	"testing"
)

func TestKnownBugACodenameRepeatsAHalfSentLetter(t *testing.T) {
	n := newNewsroom(t, alice)
	words := n.beginCodename()
	n.call(200, "POST /api/letters", `{"key":"first visit","text":"tip"}`) // all that had arrived of it
	n.comeBack(words)
	n.call(200, "POST /api/letters", formOf(`{"key":"second visit","text":"tip","files":["a"]}`, "1"))
	n.expectTips(alice, "tip", "a: 1")
}
