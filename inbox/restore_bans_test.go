package inbox

import "testing"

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
