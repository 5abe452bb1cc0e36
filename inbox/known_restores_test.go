//go:build knownbugs

package inbox

import (
	"bytes"
	"testing"
)

func TestKnownBugEveryCopyIsGone(t *testing.T) {
	r := newRestorable(t)
	state := r.asker()
	r.backUp()
	r.postMany(state.ID(), 1, "Do not come.")
	r.restore()
	if source, loss := r.comeBack(state); r.takeAll(source) == nil && loss == (lossTold{}) {
		t.Error("a confirmed reply is gone, and its source is told nothing")
	}
}

func TestKnownBugOldCopyUntold(t *testing.T) {
	r := newRestorable(t)
	old := r.asker()
	r.backUp()
	other := r.resume(old)
	check(r.send(other, "the tip"))
	check(other.Close())
	r.restore()
	if _, loss := r.comeBack(old); loss == (lossTold{}) {
		t.Error("a saved message is gone, and the copy that remains is told nothing")
	}
}

// Neither can reach the other, and the address leads nowhere.
func TestKnownBugEarlyBackupSplitsTheInbox(t *testing.T) {
	m := newMovingInbox(t, InitOptions{})
	early, dir := m.backUpAndStop(), t.TempDir()
	check(Grow(m.ctx, m.config.Dir, peerAddresses(3)))
	m.runAll()
	check(Restore(m.ctx, Config{Dir: dir, Alone: true}, bytes.NewReader(early)))
	second := &peerRig{rig: &rig{t: t, ctx: m.ctx, config: settingsIn(dir), identity: m.identity}}
	second.run()
	check(second.resumeAs(WentBackSendReplies))
	if second.send(second.source(), "tip") == nil && len(m.all()) == 0 {
		t.Error("a source has a receipt for a message that the grown inbox lacks")
	}
}
