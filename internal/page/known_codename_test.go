//go:build knownbugs

package page

import "testing"

func TestKnownBugACodenameRepeatsAHalfSentLetter(t *testing.T) {
	n, _ := halfSent(t)
	n.call(200, "POST /api/letters", letterWithTwoFiles("second visit", "tip"))
	n.expectTips(alice, "tip", "a: 1", "b: "+secondFile)
}
