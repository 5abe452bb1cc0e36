package inbox

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func TestEveryPeerLearnsOfAMasthead(t *testing.T) {
	t.Parallel()
	peers, cards := startPeers(t), seal.Cards{must(seal.NewKey("alice")).Card()}
	for _, one := range peers {
		check(one.followMasthead(one.ctx))
	}
	key, signed := seal.NewNewsroomKey(), seal.Masthead{}
	for _, one := range peers {
		signed = must(key.Sign(cards, signed.Stamp, time.Now(), time.Hour))
		check(one.SetMasthead(one.ctx, signed.Text()))
	}
	for _, one := range peers {
		testkit.Eventually(t, "it has the last", func() bool {
			held := one.masthead.copy.Load()
			return held.serial == uint64(signed.Serial) && string(held.frames[0].Payload) == signed.Text()
		})
	}
}

func TestARenewedMastheadIsNotCalledALackOfRoom(t *testing.T) {
	t.Parallel()
	r, key, cards := newRig(t, onDisk(vfs.NewMem()), Config{Dir: t.TempDir()}), seal.NewNewsroomKey(), seal.Cards{must(seal.NewKey("alice")).Card()}
	first := must(key.Sign(cards, seal.Stamp{}, time.Now(), time.Hour))
	renewed := must(key.Sign(cards, first.Stamp, time.Now(), time.Hour))
	check(r.SetMasthead(r.ctx, renewed.Text()))
	var heeded atomic.Uint64
	heeded.Store(uint64(first.Serial))
	watch := &message.MastheadWatch{OnText: func([]byte) {}, OnCurrent: func() {}, Heeded: heeded.Load}
	source := message.OpenAt(r.ctx, r.newState(), message.Route{Dial: func(ctx context.Context, _ string) (net.Conn, error) { return r.dial(ctx) }, Masthead: watch})
	defer source.Close()
	must(source.Send(r.ctx, []byte("tip")))
	testkit.Eventually(t, "it is refused", func() bool { return errors.As(source.Headway().Problem, new(message.Code)) })
	if busy := r.metrics.refusals[message.ErrBusy].Load(); busy > 0 {
		t.Error("the inbox has called itself busy")
	}
	heeded.Store(uint64(renewed.Serial))
	check(source.Flush(r.ctx))
}

func TestARestoreForgetsNoMasthead(t *testing.T) {
	t.Parallel()
	for _, peers := range []int{0, 3} {
		m, key := newMovingInbox(t, InitOptions{Peers: peerAddresses(peers), Shards: 1}), seal.NewNewsroomKey()
		cards := seal.Cards{must(seal.NewKey("alice")).Card(), must(seal.NewKey("bob")).Card()}
		first := must(key.Sign(cards, seal.Stamp{}, time.Now(), time.Hour))
		revoking := must(key.Sign(cards[1:], first.Stamp, time.Now(), time.Hour))
		if peers > 0 { // the other backup has none at all
			check(m.SetMasthead(m.ctx, first.Text()))
		}
		var backup bytes.Buffer
		m.backUpTo(&backup)
		check(m.SetMasthead(m.ctx, revoking.Text()))
		m.stopAll()
		for _, p := range m.machines {
			check(m.restore(p.config, bytes.NewReader(backup.Bytes())))
		}
		m.runAll()
		m.eventually("a source's first answer", func() bool { return m.followMasthead(m.ctx) == nil })
		if m.masthead.copy.Load().serial != uint64(revoking.Serial) {
			t.Fatalf("with %d peers, a source does not hear of the revocation", peers)
		}
		m.eventually("the store to have it again", func() bool {
			text, _, _ := m.store.Masthead(m.ctx)
			return text == revoking.Text()
		})

		another := must(seal.NewNewsroomKey().Sign(cards, seal.Stamp{}, time.Now().Add(-time.Hour), 2*time.Hour))
		if check(m.SetMasthead(m.ctx, another.Text())); m.masthead.copy.Load().serial != uint64(another.Serial) {
			t.Error("the operator could not change the key")
		}
	}
}
