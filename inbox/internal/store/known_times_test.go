//go:build knownbugs

package store

import (
	"os"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func TestKnownBugStolenKeysDateAMessage(t *testing.T) {
	dir := t.TempDir()
	db := &countsWrites{DB: openFolder(dir)}
	m := &machine{process: process{t: t}, db: db, retention: 6 * aDay, step: aDay}
	m.start()
	t.Cleanup(func() { m.Close() })
	sent := time.Now()
	m.newMessage(1)
	for _, file := range holders(dir, []byte("unread")) {
		if testkit.Must(os.Stat(file)).ModTime().Sub(sent).Abs() < time.Minute {
			t.Error("with a step of a day, the file that holds the last message shows when it came")
		}
	}
	before := db.commits.Load()
	if m.run(10 * time.Minute); db.commits.Load() > before {
		t.Error("with a step of a day, a reading of the clock is written ten minutes after a message")
	}
}
