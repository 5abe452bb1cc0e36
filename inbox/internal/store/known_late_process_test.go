//go:build knownbugs

package store

import (
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestKnownBugALateProcessCountsNoLostReply(t *testing.T) {
	db, dir, ann := &dumped{memory: newMemory()}, t.TempDir(), newSource(1)
	start := func(folder string) process {
		return startWithLedger(t, []kv.DB{db}, filepath.Join(dir, folder), time.Now())
	}
	post := func(p process, key string) {
		testkit.Must(p.Reply(t.Context(), ann.id, []byte("text"), key))
		testkit.Must(0, p.Close())
	}
	late := start("late")
	late.send(ann, []byte("hello"))
	restore := db.dump()
	post(late, "lost")
	restore()
	post(start("early"), "new")
	if got := testkit.Must(start("late").Streams(t.Context(), message.StreamID{}, 1))[0]; got.RepliesLost != 1 {
		t.Errorf("the process that confirmed the lost reply tells of %d", got.RepliesLost)
	}
}
