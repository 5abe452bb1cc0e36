//go:build unix

package inbox

import (
	"errors"
	"net"
	"sync"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/pgtest"
	"lanternpost/internal/lab/testkit"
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
