//go:build knownbugs

package inbox

import (
	"os"
	"testing"
)

func TestKnownBugOldFolderRevivesAToken(t *testing.T) {
	if admitsAfterAnOldFolder(t, func(in *Inbox) { check(os.Remove(in.revokedElsewhere())) }) {
		t.Error("on another machine, the revoked token is admitted again")
	}
}
