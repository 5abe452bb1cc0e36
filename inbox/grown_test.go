package inbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAGrownStoreIsNotSetAsideForTheLossOfItsWord(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Shards: 2})
	m.sendRound()
	m.stopAll()
	check(errors.Join(Grow(m.ctx, m.config.Dir, peerAddresses(3)), os.Remove(filepath.Join(m.config.Dir, grownCopy))))
	m.handFolderOver()
	if m.startAll(); m.config.StoresAside() != nil {
		t.Fatal("the only copy has been set aside")
	}
	m.eventually("all to be current", func() bool { return len(must(m.Replicas(m.ctx)).Problems) == 0 })
	m.answerRound()
}
