package inbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestReplicasDoNotBeginAnewOnDisksThatAreEmpty(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	m.sendRound()
	for _, p := range m.machines {
		m.eventually("each folder to be marked", func() bool { return exists(p.config.Dir, usedFile) })
	}
	inEach := func(change func(store string) error) {
		m.stopAll()
		for _, p := range m.machines {
			check(change(filepath.Join(p.config.Dir, storeDir)))
		}
	}
	inEach(func(store string) error { return errors.Join(os.Rename(store, store+".away"), os.Mkdir(store, 0o700)) })
	m.startAll()
	m.awaitProblem("all three replicas are empty")
	inEach(func(store string) error { return errors.Join(os.RemoveAll(store), os.Rename(store+".away", store)) })
	m.runAll()
	m.answerRound()
}
