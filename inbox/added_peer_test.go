package inbox

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/message"
)

// idleBesideAnAddedPeer returns a source at the first peer, which connected before the second had an address of its own.
func idleBesideAnAddedPeer(t *testing.T, keepAlive time.Duration) (peers []*peerRig, source *message.Stream, moved *atomic.Bool) {
	peers, moved = startPeers(t), new(atomic.Bool)
	first, second := peers[0], peers[1]
	source = message.OpenAt(first.ctx, first.newState(), message.Route{
		KeepAlive: keepAlive,
		Dial: func(ctx context.Context, place string) (net.Conn, error) {
			if place != "second.test:1" {
				return first.dial(ctx)
			}
			moved.Store(true)
			return second.dial(ctx)
		},
	})
	t.Cleanup(func() { _ = source.Close() })
	check(first.send(source, "one"))
	check(second.Close())
	second.config.OwnAddress = "second.test:1"
	second.run()
	awaitSpread(peers)
	return peers, source, moved
}

func (p *peerRig) wantInStream(source *message.Stream, want string) {
	var got []string
	for _, m := range must(p.ReadStream(p.ctx, source.State().ID(), Ref{}, 0)) {
		got = append(got, string(m.Body))
	}
	if strings.Join(got, " ") != want {
		p.t.Errorf("the inbox holds %q, want %s", got, want)
	}
}

func (p *peerRig) expectToReach(source *message.Stream) {
	must(p.Reply(p.ctx, source.State().ID(), []byte("news"), ""))
	if reply := must(source.Receive(p.ctx)); string(reply.Body) != "news" {
		p.t.Errorf("got %q", reply.Body)
	}
}

func TestAnIdleStreamLearnsOfAnAddedPeerAndFindsItAfterACrash(t *testing.T) {
	t.Parallel()
	peers, source, moved := idleBesideAnAddedPeer(t, 50*time.Millisecond)
	first := peers[0]
	first.eventually("the first peer has named the second", func() bool {
		s := first.session(source)
		if s == nil || moved.Load() {
			return moved.Load()
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.out.edition > 0 && !s.out.running
	})
	check(first.send(source, "two")) // whose receipt follows that word
	first.stop(ErrClosed)            // without draining
	check(peers[1].send(source, "three"))
	peers[1].wantInStream(source, "one two three")
}

// The source is too idle to ask, so only the closing peer can tell it where to go.
func TestAPeerThatClosesHandsItsIdleStreamsToAnAddedOne(t *testing.T) {
	t.Parallel()
	peers, source, _ := idleBesideAnAddedPeer(t, time.Hour)
	peers[0].eventually("the first peer has heard of the second", func() bool { return peers[0].peers.count() > 1 })
	check(peers[0].Close())
	peers[2].expectToReach(source)
	check(peers[1].send(source, "two"))
	peers[1].wantInStream(source, "one two")
}
