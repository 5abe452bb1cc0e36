package inbox

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestALoneInboxKeepsItsBansAcrossARestore(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Shards: 2})
	check(m.send(m.sources[0], "spam"))
	early, late, lifted := m.sources[0].State(), m.sources[1].State(), m.sources[2].State()
	backup := m.backUpAndStop()
	m.runAll()
	for _, stream := range []StreamID{early.ID(), late.ID(), lifted.ID(), {7}} {
		check(m.Ban(m.ctx, stream, true))
	}
	check(m.Ban(m.ctx, lifted.ID(), false))
	wantBanned := func(want int) {
		t.Helper()
		for _, stream := range must(m.Streams(m.ctx, StreamID{}, 0)) {
			if stream.Banned {
				want--
			}
		}
		if want != 0 {
			t.Fatalf("%d bans are missing", want)
		}
	}
	m.stopAll()
	for range 2 { // the second replaces a store that has never run
		check(m.restoreIn(m.config.Dir, "", backup))
	}
	m.runAll()
	wantBanned(3)
	m.wantError(m.send(m.resume(early), "more"), ErrBanned)
	check(m.Ban(m.ctx, late.ID(), false))
	m.stopAll()
	m.runAll()
	wantBanned(2)
}

func TestARestoreKeepsTheBansAndListsTheRepliesOfAnEarlierRestoresHold(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	m.stopSources()
	asker, banned := m.asker(), m.asker()
	monday := m.backUpAndStop()
	m.runAll()
	for range 25 {
		m.asker()
	}
	tuesday := m.backUpAndStop()
	check(os.RemoveAll(filepath.Join(m.config.Dir, storeDir)))
	m.restoreAll(monday)
	m.runAsFound()
	check(m.Ban(m.despiteHolds(), banned.ID(), true))
	m.postMany(asker.ID(), 1, "Do not come.")
	m.stopAll()
	m.exchange("store.old", "")
	check(m.restoreIn(m.config.Dir, "", tuesday))
	m.runAll()
	m.wantError(m.send(m.resume(banned), "more"), ErrBanned)
	if listed, _ := os.ReadFile(filepath.Join(m.config.Dir, "store.old", lostRepliesFile)); !strings.Contains(string(listed), "Do not come.") {
		t.Errorf("it lists %q", listed)
	}
}
