//go:build unix

package inbox

import (
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

// Two busy databases answer nothing until the service's commit has timed out. What was on its way then arrives late.
func TestACommitThatTimesOutCostsOnlyTime(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.SQL("create database second")
	var stall sync.RWMutex
	proxy := testkit.Serve(t, func(near *net.TCPConn) {
		far := must(net.Dial("unix", server.Socket()))
		pass := func([]byte) bool {
			stall.RLock()
			defer stall.RUnlock()
			return true
		}
		go pump(near, far, pass)
		pump(far, near, pass)
	})
	behindProxy := func(name string) func() (kv.DB, error) {
		return inPostgres("postgres://postgres@" + proxy + "/" + name + "?sslmode=disable" + alone)
	}
	r := newRig(t, spreadOver(behindProxy("postgres"), behindProxy("second")), Config{})
	source := r.source()
	must(source.Welcome(r.ctx))
	reply := func(text string) error {
		_, err := r.Reply(r.ctx, source.State().ID(), []byte(text), text)
		return err
	}
	check(reply("before"))
	crowd(t, r, r.dial, 1, func() {
		stall.Lock()
		defer stall.Unlock()
		if err := reply("meanwhile"); !errors.Is(err, kv.ErrUnavailable) {
			t.Errorf("a reply that could not be committed gave %v", err)
		}
	})
	check(errors.Join(reply("meanwhile"), reply("after")))
	for _, want := range []string{"before", "meanwhile", "after"} {
		if got := must(source.Receive(r.ctx)); string(got.Body) != want {
			t.Fatalf("got the reply %q, want %q", got.Body, want)
		}
	}
}

// The test above may time out before anything is written. Here it is the reply's own commit that is held up, on its
// way to the database or back, and the service cannot tell which.
func TestAReplyWhoseOwnCommitTimesOutArrivesOnce(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ holdsAnswer, arrivesBeforeRetry bool }{
		"its answer is late":          {holdsAnswer: true, arrivesBeforeRetry: true},
		"it arrives before the retry": {arrivesBeforeRetry: true},
		"it arrives after the retry":  {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, long := pgtest.Start(t), strings.Repeat("late", 1000)
			var armed atomic.Bool
			released, answered := make(chan struct{}), make(chan struct{})
			release := sync.OnceFunc(func() { close(released); <-answered })
			proxy := testkit.Serve(t, func(near *net.TCPConn) {
				far := must(net.Dial("unix", server.Socket()))
				var held atomic.Bool
				answer := sync.OnceFunc(func() { close(answered) })
				pass := func([]byte) bool {
					if !held.Load() {
						return true
					}
					answer()
					return false
				}
				go func() { pump(near, far, pass); pass(nil) }() // the session's end is an answer too
				pump(far, near, func(request []byte) bool {
					if len(request) < len(long) || !armed.CompareAndSwap(true, false) { // only the commit has room for the reply
						return true
					}
					if held.Store(true); !test.holdsAnswer {
						select {
						case <-released:
						case <-t.Context().Done():
						}
					}
					if _, err := far.Write(request); err != nil {
						answer()
					}
					<-answered
					return false
				})
			})
			r := newRig(t, inPostgres("postgres://postgres@"+proxy+"/postgres?sslmode=disable"+alone), Config{})
			source := r.source()
			must(source.Welcome(r.ctx))
			id := source.State().ID()
			reply := func(text string) (uint64, error) { return r.Reply(r.ctx, id, []byte(text), text[:4]) }
			must(reply("before"))
			armed.Store(true)
			if _, err := reply(long); !errors.Is(err, kv.ErrUnavailable) || armed.Load() {
				t.Fatalf("a commit without an answer gave %v", err)
			}
			if test.arrivesBeforeRetry {
				release()
			}
			if test.holdsAnswer && r.summary(id).Replies != 2 {
				t.Fatal("it was not the commit that was held")
			}
			if number := must(reply(long)); number != 2 {
				t.Errorf("the retry got number %d", number)
			}
			must(reply("after"))
			release()
			must(reply("last"))
			for _, want := range []string{"before", long, "after", "last"} {
				if got := must(source.Receive(r.ctx)); string(got.Body) != want {
					t.Fatalf("got the reply %.10q, want %.10q", got.Body, want)
				}
			}
		})
	}
}
