package inbox

import (
	"context"
	"net/http"
	"testing"
)

func TestASkipToAPlaceFromBeforeARestorePassesNoLaterMessage(t *testing.T) {
	for name, options := range map[string]InitOptions{"lone": {}, "replicas": {Peers: peerAddresses(3), Shards: 2}} {
		t.Run(name, func(t *testing.T) {
			m := newMovingInbox(t, options)
			backup, noted := m.backUpAndStop(), Place(0)
			for round := range 3 { // the second restore follows places that have leapt
				m.runAll()
				check(m.send(m.source(), "new"))
				check(m.Skip(m.ctx, "desk", noted))
				unread := must(m.Next(m.ctx, "desk", Step{}))
				if len(unread) != 1 {
					t.Fatalf("after %d restores, a skip to the place %d leaves %d messages", round, noted, len(unread))
				}
				noted = must(ParseRef(unread[0].Ref.String())).Place()
				m.stopAll()
				for _, p := range m.machines {
					check(restoreIn(t, p.config.Dir, "", backup))
				}
			}
		})
	}
}

func TestASkipWithItsAsOfPassesNothingNewInCopiedFiles(t *testing.T) {
	r := newRestorable(t)
	check(r.send(r.source(), "kept"))
	early := must(r.ConsumerNow(r.ctx, "desk"))
	r.backUp()
	check(r.send(r.source(), "lost"))
	late, noted := must(r.remote().ConsumerNow(r.ctx, "desk")), r.all()[1].Ref.Place()
	r.restore()
	check(r.send(r.source(), "new"))
	for _, skip := range []func(context.Context, string, Place, AsOf) error{r.SkipAsOf, r.remote().SkipAsOf} {
		r.wantError(skip(r.ctx, "desk", noted, late), ErrOutdated)
		r.wantError(skip(r.ctx, "desk", noted, ""), errBadRequest)
		check(skip(r.ctx, "desk", noted, early))
		if unread := must(r.Next(r.ctx, "desk", Step{})); len(unread) != 1 || string(unread[0].Body) != "new" {
			t.Errorf("the skips have left %v", unread)
		}
	}
}

// The error of a damaged block of messages advises such a skip.
func TestASkipInOneShardPassesNothingInAnother(t *testing.T) {
	m := newMovingInbox(t, InitOptions{Shards: 2})
	unread := func(shard int) int { return len(must(m.Next(m.ctx, "desk", Step{Shard: shard}))) }
	for unread(1) == 0 || unread(2) == 0 {
		check(m.send(m.source(), "tip"))
	}
	before := unread(1)
	must(fetch[any](m.ctx, m.remote(), http.MethodPut, "consumers/desk?skip=all&shard=2", nil))
	if unread(1) != before || unread(2) != 0 {
		t.Errorf("the shards have %d and %d unread, want %d and 0", unread(1), unread(2), before)
	}
}
