package inbox

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

func TestAProcessThatIsTooFullToReadIsNotSilent(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	r.onAnnounce(0, presence{name: "other", place: "other.test:1", room: 1}.String())
	conn := r.rawHello(r.newState())
	defer conn.Close()
	r.expect(conn, message.KindMark, message.KindWelcome)
	for part := int64(1 << 40); part > 0; part /= 2 {
		if r.transit.chatIn.TryAcquire(part) {
			defer r.transit.chatIn.Release(part)
		}
	}
	check(message.WriteFrames(conn, message.Frame{Kind: message.KindMessage, Payload: make([]byte, message.HashSize+1)}))
	r.expect(conn, message.KindPong)
}

// idleListener accepts nothing until it is closed.
type idleListener struct {
	net.Listener
	ctx   context.Context
	close context.CancelFunc
}

func (l idleListener) Accept() (net.Conn, error) { <-l.ctx.Done(); return nil, net.ErrClosed }
func (l idleListener) Close() error              { l.close(); return nil }

func TestAProcessAnnouncesItselfAtOnceWhenItServesAndWhenAnotherAppears(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, ctx: t.Context(), config: must(Config{Dir: "."}.complete()), db: must(onDisk(vfs.NewMem())())}
		r.config.OwnAddress = "own.test:1"
		in := must(start(r.ctx, r.config, keys.Generate(), r.engines()[0], store.SystemClocks()))
		defer in.Close()
		listening, stop := context.WithCancel(r.ctx)
		for i, event := range []func(){
			func() { go func() { _ = in.Serve(idleListener{ctx: listening, close: stop}) }() },
			func() { in.onAnnounce(0, presence{name: "other", place: "other.test:1", room: 1}.String()) },
		} {
			time.Sleep(round / 8)
			before := in.peers.echoedAt[0].Load()
			event()
			if time.Sleep(round / 8); in.peers.echoedAt[0].Load() == before {
				t.Errorf("after event %d, it waits for the next round", i)
			}
		}
	})
}

func TestNoStreamIsSentToAProcessThatHasMissedARound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := &Inbox{peers: newPeers("own.test:1", 1)}
		in.onAnnounce(0, presence{name: "other", place: "other.test:1", load: 1, room: 100}.String())
		for _, sends := range []bool{true, false} {
			time.Sleep(round)
			if moves := in.peers.plan(presence{load: 50, room: 100}, 0).gifts; (len(moves) > 0) != sends {
				t.Errorf("it sends %d", len(moves))
			}
		}
	})
}
