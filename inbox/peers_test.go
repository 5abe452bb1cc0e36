//go:build unix

package inbox

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
	"lanternpost/lab/pgtest"
)

// No consensus lists the second process, and it starts after the stream's welcome.
func TestAnIdleStreamLearnsOfAnAddedProcessAndFindsItAfterACrash(t *testing.T) {
	t.Parallel()
	url := pgtest.URL("postgres", pgtest.Start(t)) + alone
	first := newRig(t, inPostgres(url), Config{Postgres: url, Address: "inbox.test:1"})
	var second atomic.Pointer[rig]
	source := message.OpenAt(first.ctx, first.newState(), message.Route{
		KeepAlive: 50 * time.Millisecond,
		Dial: func(ctx context.Context, place string) (net.Conn, error) {
			if place == "second.test:1" {
				return second.Load().dial(ctx)
			}
			return first.dial(ctx)
		},
	})
	defer source.Close()
	check(first.send(source, "one"))
	second.Store(newRig(t, inPostgres(url), Config{Postgres: url, OwnAddress: "second.test:1"}))
	first.eventually("the first process has named the second", func() bool {
		s := first.session(source)
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.out.edition > 0 && !s.out.running
	})
	first.stop(ErrClosed) // without draining
	check(second.Load().send(source, "two"))
	second.Load().wantTexts("one", "two")
}

func TestAProcessWhoseStoreHangsDoesNotLookConnected(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	conn := r.rawHello(r.newState())
	defer conn.Close()
	r.expect(conn, message.KindMark, message.KindWelcome)
	r.eventually("an announcement has come back", func() bool { return time.Since(*r.peers.echoedAt[0].Load()) < round/4 })
	r.peers.echoedAt[0].Store(new(time.Now().Add(-missedRounds * round)))
	check(message.WriteFrames(conn, message.Frame{Kind: message.KindPing}))
	if kind, _, err := message.ReadFrame(conn, anyFrame); kind != message.KindPong || !r.peers.echoes(0) {
		t.Errorf("got kind %d, %v, before the store had answered again", kind, err)
	}
}
