package store

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

// A process has confirmed three replies. It is down while a restore loses the last two, and another process uses their numbers.
func TestALateProcessCountsTheLostRepliesWhoseNumbersOthersHaveUsed(t *testing.T) {
	for _, c := range []struct {
		keys        []string
		lost, first uint64
	}{
		{nil, 2, 2},
		{[]string{"x"}, 2, 2},
		{[]string{"x", "", "z"}, 2, 2},
		{[]string{"b", "y"}, 1, 3},
		{[]string{"b", "c", "d"}, 0, 0},
	} {
		t.Run(fmt.Sprint(c.keys), func(t *testing.T) { checkLateProcess(t, c.keys, c.lost, c.first) })
	}
}

func checkLateProcess(t *testing.T, keys []string, lost, first uint64) {
	db, dir, ann := &dumped{memory: newMemory()}, t.TempDir(), newSource(1)
	start := func(folder string) process {
		return startWithLedger(t, []kv.DB{db}, filepath.Join(dir, folder), time.Now())
	}
	post := func(p process, keys ...string) {
		for _, key := range keys {
			testkit.Must(p.Reply(t.Context(), ann.id, []byte("text"), key))
		}
	}
	late := start("late")
	late.send(ann, []byte("hello"))
	post(late, "a")
	restore := db.dump()
	post(late, "b", "c")
	testkit.Must(0, late.Close())
	restore()
	post(start("early"), keys...)
	late = start("late")
	for range 2 {
		if got := testkit.Must(late.Streams(t.Context(), message.StreamID{}, 1))[0]; got.RepliesLost != lost || got.FirstReplyLost != first {
			t.Errorf("it tells of %d from number %d", got.RepliesLost, got.FirstReplyLost)
		}
	}
}
