package inbox

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failingOver returns a Remote with two machines. The one that makes its first change dies before it answers, and between is called.
func (r *rig) failingOver(between func()) *Remote {
	var died atomic.Bool
	api := r.Handler(testToken)
	var places []string
	for range 2 {
		machine := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet || died.Swap(true) {
				api.ServeHTTP(w, request)
				return
			}
			api.ServeHTTP(httptest.NewRecorder(), request)
			between()
			panic(http.ErrAbortHandler)
		}))
		r.t.Cleanup(machine.Close)
		places = append(places, machine.Listener.Addr().String())
	}
	remote := NewRemote("http://"+places[0], testToken)
	remote.findAmong(originsOf("http", places), func(routes) []origin { return nil })
	r.t.Cleanup(func() { remote.Close() })
	return remote
}

func TestAFailoverBansOnce(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "tip"))
	id := source.State().ID()
	r.wantError(r.failingOver(func() {
		if !r.summary(id).Banned {
			panic("the first try has done nothing")
		}
		check(r.Ban(r.ctx, id, false))
	}).Ban(r.ctx, id, true), errUnknownOutcome)
	if r.summary(id).Banned {
		t.Error("one call has banned the stream again, after another caller had lifted its ban")
	}
}

func TestAFailoverDropsOnce(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	check(r.send(r.source(), "pay"))
	readAll := func() {
		unread := must(r.Next(r.ctx, "desk", Step{}))
		if left := must(r.Next(r.ctx, "desk", Step{Ack: Refs(unread)})); len(unread) != 1 || len(left) > 0 {
			panic("the consumer has not read the message anew")
		}
	}
	readAll()
	r.wantError(r.failingOver(readAll).DropConsumer(r.ctx, "desk"), errUnknownOutcome)
	if len(must(r.Next(r.ctx, "desk", Step{}))) > 0 {
		t.Error("one call has dropped the consumer again, with what it had acknowledged since")
	}
}

func TestAFailoverRevokesNoLaterToken(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{Dir: t.TempDir()})
	add := func() { must(r.AddToken(r.ctx, "alice", false)) }
	add()
	r.wantError(r.failingOver(add).RevokeToken(r.ctx, "alice"), errUnknownOutcome)
	must(r.tokenNamed(r.ctx, "alice"))
}

func TestADropThatOneShardRefusesIsNotRepeatedInAnother(t *testing.T) {
	m := newMovingInbox(t, InitOptions{Shards: 2})
	sendIn := func(shard int) {
		source := m.source()
		for ShardOf(source.State().ID(), 2) != shard {
			source = m.source()
		}
		check(m.send(source, "pay"))
	}
	neighbour := "" // whose drop outdates the desk's
	for i := 0; neighbour == "" || sha256.Sum256([]byte(neighbour))[15] != sha256.Sum256([]byte("desk"))[15]; i++ {
		neighbour = fmt.Sprint("other-", i)
	}
	readAll := func() { must(m.Next(m.ctx, "desk", Step{Ack: Refs(must(m.Next(m.ctx, "desk", Step{})))})) }
	sendIn(2)
	readAll()
	sendIn(1) // where the drop has nothing to undo, and so is not refused
	var refused atomic.Bool
	api := m.Handler(testToken)
	machine := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete && !refused.Swap(true) {
			check(m.DropConsumer(m.ctx, neighbour))
			defer readAll()
		}
		api.ServeHTTP(w, request)
	}))
	defer machine.Close()
	remote := NewRemote(machine.URL, testToken)
	defer remote.Close()
	check(remote.DropConsumer(m.ctx, "desk"))
	for i, want := range []int{0, 1} {
		if unread := must(m.Next(m.ctx, "desk", Step{Shard: i + 1})); len(unread) != want {
			t.Errorf("shard %d has %d unread messages, want %d", i+1, len(unread), want)
		}
	}
}

func TestAnotherCallersBanWithTheSameAsOfPassesForNoRepeat(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "tip"))
	id := source.State().ID()
	for _, banned := range []bool{true, false} {
		seen := must(r.store.StreamNow(r.ctx, id))
		check(r.remote().Ban(r.ctx, id, banned))
		check(r.remote().Ban(r.ctx, id, !banned))
		r.wantError(r.store.BanAsOf(r.ctx, id, banned, seen), ErrOutdated)

		check(r.remote().Ban(r.ctx, id, banned))
		abandoned := must(r.store.StreamNow(r.ctx, id))
		check(r.store.BanAsOf(r.ctx, id, banned, seen)) // which has nothing to undo
		r.wantError(r.store.BanAsOf(r.ctx, id, !banned, abandoned), ErrOutdated)
	}
}

func TestAnotherCallersDropWithTheSameAsOfPassesForNoRepeat(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	check(r.send(r.source(), "pay"))
	readAll := func() { must(r.Next(r.ctx, "desk", Step{Ack: Refs(must(r.Next(r.ctx, "desk", Step{})))})) }
	readAll()
	seen := must(r.ConsumerNow(r.ctx, "desk"))
	check(r.remote().DropConsumer(r.ctx, "desk"))
	readAll()
	r.wantError(r.store.DropConsumerAsOf(r.ctx, "desk", seen), ErrOutdated)
}

func TestACallThatOnlyItsFirstTryHasOutdatedSucceeds(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "tip"))
	must(r.Next(r.ctx, "desk", Step{Ack: Refs(must(r.Next(r.ctx, "desk", Step{})))}))
	check(r.failingOver(func() {}).DropConsumer(r.ctx, "desk"))
	check(r.failingOver(func() {}).Ban(r.ctx, source.State().ID(), true))
	check(r.failingOver(func() {}).Ban(r.ctx, source.State().ID(), false))
}
