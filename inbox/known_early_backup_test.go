//go:build knownbugs

package inbox

import "testing"

func TestKnownBugEarlyBackupSplitsTheInbox(t *testing.T) {
	m := newMovingInbox(t, InitOptions{})
	backup := m.backUpAndStop()
	check(Grow(m.ctx, m.config.Dir, peerAddresses(3)))
	if lost := t.TempDir(); restoreIn(t, lost, "", backup) == nil && !settingsIn(lost).isReplicated() {
		t.Error("a peer that has lost its folder comes back as a lone inbox")
	}
}
