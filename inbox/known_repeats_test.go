//go:build knownbugs

package inbox

import (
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

func TestKnownBugFailoverBansTwice(t *testing.T) {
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

func TestKnownBugFailoverDropsTwice(t *testing.T) {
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
