//go:build knownbugs

package config

import (
	"testing"
)

func TestKnownBugKilledUpdateLeavesSecret(t *testing.T) {
	path, blocks := replaceUnder(t, "signal=KILL", "-e", "inject=linkat:error=EPERM")
	if check(t, Erase(path)); !Erased(blocks()) {
		t.Errorf("without hard links, the blocks of the version before still hold %q", blocks())
	}
}
