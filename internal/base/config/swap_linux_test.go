package config

import "testing"

func TestAKillWithoutHardLinksLeavesTheEarlierSecretToBeOverwritten(t *testing.T) {
	for name, next := range map[string]func(string) error{"tidied": EraseUnfinished, "erased": Erase} {
		t.Run(name, func(t *testing.T) {
			path, blocks := replaceUnder(t, "signal=KILL", "-e", "inject=linkat:error=EPERM")
			if check(t, next(path)); !Erased(blocks()) {
				t.Errorf("the blocks of the version before still hold %q", blocks())
			}
		})
	}
}

func TestAFailedSyncWithoutHardLinksSparesTheEarlierSecret(t *testing.T) {
	if _, blocks := replaceUnder(t, "error=EIO", "-e", "inject=linkat:error=EPERM"); string(blocks()) != "secret" {
		t.Errorf("the only copy that the disk may name holds %q", blocks())
	}
}
