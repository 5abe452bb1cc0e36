//go:build knownbugs

package config

import (
	"testing"
)

func TestKnownBugKilledUpdateLeavesSecret(t *testing.T) {
	path, blocks := replaceUnder(t, "signal=KILL", "-e", "inject=linkat:error=EPERM", "-e", "inject=renameat2:error=EINVAL")
	if check(t, Erase(path)); !Erased(blocks()) {
		t.Errorf("without hard links or a swap, the blocks of the version before still hold %q", blocks())
	}
}
