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
	check(r.failingOver(func() {
		if !r.summary(id).Banned {
			panic("the first try has done nothing")
		}
		check(r.Ban(r.ctx, id, false))
	}).Ban(r.ctx, id, true))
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
	check(r.failingOver(readAll).DropConsumer(r.ctx, "desk"))
	if len(must(r.Next(r.ctx, "desk", Step{}))) > 0 {
		t.Error("one call has dropped the consumer again, with what it had acknowledged since")
	}
}

func TestACallThatTheInboxHasForgottenIsNotMadeAnew(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "tip"))
	id := source.State().ID()
	r.wantError(r.failingOver(func() {
		for range 100 {
			check(r.remote().Ban(r.ctx, id, false))
		}
	}).Ban(r.ctx, id, true), errUnknownOutcome)
	if r.summary(id).Banned {
		t.Error("one call has banned the stream again, after another caller had lifted its ban")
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
	source := m.source()
	for ShardOf(source.State().ID(), 2) != 1 {
		source = m.source()
	}
	check(m.send(source, "pay"))
	neighbour := "" // whose drop outdates the desk's
	for i := 0; neighbour == "" || sha256.Sum256([]byte(neighbour))[15] != sha256.Sum256([]byte("desk"))[15]; i++ {
		neighbour = fmt.Sprint("other-", i)
	}
	readAll := func() { must(m.Next(m.ctx, "desk", Step{Ack: Refs(must(m.Next(m.ctx, "desk", Step{})))})) }
	readAll()
	var refused atomic.Bool
	api := m.Handler(testToken)
	machine := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete && !refused.Swap(true) {
			check(m.store.DropConsumerAsOf(m.ctx, neighbour, must(m.ConsumerNow(m.ctx, neighbour)).ByShard()[1]))
			defer readAll()
		}
		api.ServeHTTP(w, request)
	}))
	defer machine.Close()
	remote := NewRemote(machine.URL, testToken)
	defer remote.Close()
	check(remote.DropConsumer(m.ctx, "desk"))
	if len(must(m.Next(m.ctx, "desk", Step{}))) > 0 {
		t.Error("one call has dropped the consumer twice in the first shard")
	}
}
