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
	"lanternpost/internal/message/sourceside"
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

// replicatedReplies returns three replicas that hold a file which the first source has been offered, and a text which a resumed state is yet to get.
func replicatedReplies(t *testing.T, content, text []byte) (*movingInbox, sourceside.File, sourceside.State) {
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1})
	m.sendRound()
	must(m.ReplyFile(m.ctx, m.sources[0].State().ID(), Attachment{"plan", int64(len(content))}, bytes.NewReader(content), ""))
	offered := *must(m.sources[0].Receive(m.ctx)).File
	check(m.sources[1].Close())
	state := m.sources[1].State()
	must(m.Post(m.ctx, Outgoing{Stream: state.ID(), Body: text}))
	m.stopAll()
	m.runAll() // so that each has applied them
	return m, offered, state
}

func TestASourceIsToldOfDamageOnlyIfEveryReplicaHasIt(t *testing.T) {
	t.Parallel()
	for damaged, want := range map[int]error{2: nil, 3: message.ErrDamaged} {
		t.Run(fmt.Sprint(damaged), func(t *testing.T) {
			t.Parallel()
			content, text := noise(3*message.ChunkSize), noise(3*message.ChunkSize)
			m, offered, state := replicatedReplies(t, content, text)
			m.damageReplicas(content, m.machines[:damaged]...)
			m.damageReplicas(text, m.machines[:damaged]...)
			source := m.resume(state)
			got, err := source.Receive(m.ctx)
			if m.wantError(err, want); err == nil && !bytes.Equal(got.Body, text) {
				t.Errorf("got %.20q", got.Body)
			}
			m.wantError(m.sources[0].Download(m.ctx, offered, destination(t), nil), want)
			check(m.send(source, "the stream goes on"))
		})
	}
}
