package inbox

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"lanternpost/internal/message"
)

func TestADamagedFileFailsOnlyItsOwnDownload(t *testing.T) {
	t.Parallel()
	m, spoilt, sound := newMovingInbox(t, InitOptions{}), noise(3*message.ChunkSize), noise(3*message.ChunkSize)
	source, first := m.offer(spoilt)
	must(m.ReplyFile(m.ctx, source.State().ID(), Attachment{"sound", int64(len(sound))}, bytes.NewReader(sound), ""))
	second, to, outcome := *must(source.Receive(m.ctx)).File, destination(t), make(chan error)
	m.damage(spoilt)
	go func() { outcome <- source.Download(m.ctx, second, to, nil) }()
	m.wantError(source.Download(m.ctx, first, destination(t), nil), message.ErrDamaged)
	check(<-outcome)
	if taken := m.takenReplies(source.State().ID()); taken[0] || !taken[1] || !bytes.Equal(must(os.ReadFile(to.Name())), sound) {
		t.Errorf("the sound file differs, or these are taken: %v", taken)
	}
	wantNamed(t, "reply 1-", m.tryBackup())
}

func TestADamagedReplyStopsBreakingItsStreamsConnections(t *testing.T) {
	t.Parallel()
	m, spoilt := newMovingInbox(t, InitOptions{}), noise(3*message.ChunkSize)
	check(m.send(m.sources[0], "ask"))
	check(m.sources[0].Close())
	state := m.sources[0].State()
	var refs []Ref
	for _, body := range [][]byte{[]byte("before"), spoilt, []byte("after")} {
		refs = append(refs, must(m.Post(m.ctx, Outgoing{Stream: state.ID(), Body: body})))
	}
	m.damage(spoilt)

	var dials atomic.Int32
	source := m.resumeVia(state, func(ctx context.Context) (net.Conn, error) { dials.Add(1); return m.dial(ctx) })
	if got := must(source.Receive(m.ctx)); string(got.Body) != "before" {
		t.Errorf("got %.20q", got.Body)
	}
	for range 2 {
		must(source.Waiting(m.ctx))
		_, err := source.Receive(m.ctx)
		m.wantError(err, message.ErrDamaged)
	}
	for range 20 {
		check(m.send(source, "more"))
	}
	if listed := must(m.Replies(m.ctx, state.ID(), 0, 10)); dials.Load() != 2 || len(listed) != 1 {
		t.Errorf("the source dialled %d times, and %d replies are listed", dials.Load(), len(listed))
	}
	_, err := m.Replies(m.ctx, state.ID(), 1, 10)
	wantNamed(t, fmt.Sprintf("reply %s to stream %s", refs[1].Short(), state.ID()), err, m.tryBackup())

	check(m.Withdraw(m.ctx, state.ID(), refs[1].Short()))
	for _, want := range []string{"", "after"} {
		if got := must(source.Receive(m.ctx)); string(got.Body) != want {
			t.Errorf("got %.20q, want %q", got.Body, want)
		}
	}
}

// After a loss, a source counts the replies as they arrive, since some may be repeats.
func TestADamagedReplyIsToldAfterALossToo(t *testing.T) {
	t.Parallel()
	m, lost, spoilt := newMovingInbox(t, InitOptions{}), noise(3*message.ChunkSize), noise(3*message.ChunkSize)
	check(m.sources[0].Attach(m.ctx, file("minutes", lost, "key")))
	m.postMany(m.sources[0].State().ID(), 1, "earlier")
	must(m.sources[0].Receive(m.ctx))
	m.damage(lost)
	_, _ = m.readFile(m.all()[0].Ref)
	m.deleteAll(m.all()...)
	_ = m.lossOf(t)
	check(m.sources[0].Close())
	state := m.sources[0].State()
	m.postMany(state.ID(), 1, "before")
	m.postMany(state.ID(), 1, string(spoilt))
	m.damage(spoilt)

	source := m.resumeVia(state, m.dial)
	for i, want := range []error{nil, message.ErrDamaged} {
		if waiting := must(source.Waiting(m.ctx)); waiting != uint64(2-i) {
			t.Errorf("after %d replies, %d wait", i, waiting)
		}
		_, err := source.Receive(m.ctx)
		m.wantError(err, want)
	}
}
