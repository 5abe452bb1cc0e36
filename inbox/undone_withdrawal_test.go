package inbox

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

func TestAReplyThatARestoreBringsBackCountsAsTakenOnlyIfItsSourceGotIt(t *testing.T) {
	for name, c := range map[string]struct {
		seen, kept uint64 // of the three replies, before the restore
		taken      []bool
	}{
		"it has kept the deletion":   {3, 3, []bool{true, false, true}},
		"it has only seen that":      {3, 0, []bool{true, false, true}},
		"it has yet to come so far":  {1, 1, []bool{true, true, true}},
		"it has come exactly so far": {2, 1, []bool{true, false, true}},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			r := newRig(t, onDisk(disk), Config{ledger: filepath.Join(t.TempDir(), ledgerFile)})
			source := r.source()
			check(errors.Join(r.send(source, "question"), source.Close()))
			id := source.State().ID()
			for range 3 {
				must(r.Reply(r.ctx, id, []byte("answer"), ""))
			}
			check(r.Close())
			backup := disk.CrashClone(vfs.CrashCloneCfg{})
			r.start()
			check(r.Withdraw(r.ctx, id, 2))
			source = r.resume(stored(source))
			var got []bool
			for range c.seen {
				got = append(got, !must(source.Receive(r.ctx)).Withdrawn)
			}
			source.Keep(c.kept)
			check(errors.Join(source.Flush(r.ctx), source.Close()))
			state := source.State()
			if c.kept == c.seen {
				state = stored(source)
			}

			for restore := range 2 {
				r.open = onDisk(backup.CrashClone(vfs.CrashCloneCfg{}))
				r.restart()
				source = r.resume(state)
				for len(got) < 3 {
					got = append(got, !must(source.Receive(r.ctx)).Withdrawn)
				}
				source.Keep(3)
				check(errors.Join(source.Flush(r.ctx), source.Close()))
				state = stored(source)
				var taken []bool
				for _, reply := range must(r.Replies(r.ctx, id, 0, 10)) {
					taken = append(taken, reply.Taken)
				}
				if !slices.Equal(got, c.taken) || !slices.Equal(taken, c.taken) {
					t.Fatalf("after restore %d the source has %v and the inbox says %v, for %v", restore+1, got, taken, c.taken)
				}
			}
		})
	}
}

// The reply is sent from one backup and not received, and then passed as deleted in another.
func TestAReplyThatWasSentInVainAndThenPassedIsNotTaken(t *testing.T) {
	r := newRestorableWith(t, Config{ledger: filepath.Join(t.TempDir(), ledgerFile)})
	source := r.source()
	check(errors.Join(r.send(source, "question"), source.Close()))
	id := source.State().ID()
	must(r.Reply(r.ctx, id, []byte("answer"), ""))
	held := r.snapshot()
	check(r.Withdraw(r.ctx, id, 1))
	deleted := r.snapshot()
	held()
	must(r.store.Pending(r.ctx, id, message.Position{}, 1))
	deleted()
	source = r.resume(stored(source))
	must(source.Receive(r.ctx))
	check(source.Close())
	held()
	check(r.send(r.resume(stored(source)), "again"))
	if must(r.Replies(r.ctx, id, 0, 1))[0].Taken {
		t.Error("a reply that its source never saw counts as taken")
	}
}
