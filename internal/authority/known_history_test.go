//go:build knownbugs

package authority

import "testing"

// Every machine goes back with its memory, so that none has booted.
func TestKnownBugSecondHistory(t *testing.T) {
	n, last := allGoBack(t)
	n.start(n.members...)
	n.allPass(last)
	n.audit()
}
