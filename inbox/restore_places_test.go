package inbox

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"testing"
)

func TestASkipFromBeforeARestorePassesNoLaterMessage(t *testing.T) {
	for name, options := range map[string]InitOptions{"lone": {}, "replicas": {Peers: peerAddresses(3), Shards: 2}} {
		t.Run(name, func(t *testing.T) {
			m := newMovingInbox(t, options)
			noted, place := must(m.ConsumerNow(m.ctx, "desk")), Place(0)
			backup := m.backUpAndStop()
			for round := range 3 { // the second restore follows places that have leapt
				m.runAll()
				check(m.send(m.source(), "new"))
				if err := m.SkipAsOf(m.ctx, "desk", noted); round > 0 {
					m.wantError(err, ErrOutdated)
				} else {
					check(err)
				}
				unread := must(m.Next(m.ctx, "desk", Step{}))
				if len(unread) != 1 || unread[0].Ref.Place() <= place {
					t.Fatalf("after %d restores and the place %d, a skip leaves %v", round, place, unread)
				}
				noted, place = must(m.ConsumerNow(m.ctx, "desk")), must(ParseRef(unread[0].Ref.String())).Place()
				m.stopAll()
				for _, p := range m.machines {
					check(m.restoreIn(p.config.Dir, "", backup))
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
	late, place := must(r.remote().ConsumerNow(r.ctx, "desk")), r.all()[1].Ref.Place()
	r.restore()
	check(r.send(r.source(), "new"))
	_, err := fetch[any](r.ctx, r.remote(), http.MethodPut, fmt.Sprintf("consumers/desk?skip=%d&as_of=%s", place, must(r.ConsumerNow(r.ctx, "desk"))), nil)
	r.wantError(err, errBadRequest)
	for _, skip := range []func(context.Context, string, AsOf) error{r.SkipAsOf, r.remote().SkipAsOf} {
		r.wantError(skip(r.ctx, "desk", late), ErrOutdated)
		r.wantError(skip(r.ctx, "desk", ""), errBadRequest)
		check(skip(r.ctx, "desk", early))
		if unread := must(r.Next(r.ctx, "desk", Step{})); len(unread) != 1 || string(unread[0].Body) != "new" {
			t.Errorf("the skips have left %v", unread)
		}
	}
}

func TestASkipInOneShardPassesNothingInAnother(t *testing.T) {
	m := newMovingInbox(t, InitOptions{Shards: 2})
	unread := func(shard int) int { return len(must(m.Next(m.ctx, "desk", Step{Shard: shard}))) }
	for unread(1) == 0 || unread(2) == 0 {
		check(m.send(m.source(), "tip"))
	}
	before := unread(1)
	check(m.remote().changeAsOfNow(m.ctx, http.MethodPut, "consumers/desk", "", url.Values{"skip": {"all"}, "shard": {"2"}}))
	if unread(1) != before || unread(2) != 0 {
		t.Errorf("the shards have %d and %d unread, want %d and 0", unread(1), unread(2), before)
	}
}
