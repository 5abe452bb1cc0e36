package inbox

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"lanternpost/internal/message"
)

// The restore takes only a reply. The source has a receipt for all that the inbox ever held, and all of that remains.
func TestADownloadsLostMarkCastsNoDoubtOnMessages(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	state := r.asker()
	must(r.ReplyFile(r.ctx, state.ID(), Attachment{"plan", 10}, bytes.NewReader(noise(10)), ""))

	var dials atomic.Int32
	own, dialling, connect := must(r.dial(r.ctx)), make(chan struct{}), make(chan struct{})
	source := r.resumeVia(state, func(ctx context.Context) (net.Conn, error) {
		switch dials.Add(1) {
		case 1:
			return own, nil
		case 2: // the download's
			close(dialling)
			<-connect
			return r.dial(ctx)
		}
		return nil, net.ErrClosed
	})
	offered, to, downloaded := *must(source.Receive(r.ctx)).File, destination(t), make(chan error)
	go func() { downloaded <- source.Download(r.ctx, offered, to, nil) }()
	<-dialling
	check(r.send(source, "during the download"))
	r.backUp()
	check(own.Close())
	r.postMany(state.ID(), 1, "lost")
	close(connect)
	check(<-downloaded)
	_ = source.Close() // it has no connection on which to confirm the reply

	r.restore()
	r.wantTexts("question", "during the download")
	if _, loss := r.comeBack(stored(source)); loss != (lossTold{}) {
		t.Errorf("no message is gone, but the source is told: %v", loss)
	}
}

// Each history leaves the state with something that its recent list cannot answer for, and that the restore spares.
func TestWhatAStoreStillHoldsIsNotDoubted(t *testing.T) {
	t.Parallel()
	byAnotherCopy := func(r *resender, save func()) {
		old := stored(r.stream)
		save()
		r.stream, _ = r.comeBack(old)
	}
	loseReplies := func(r *resender, count int) lossTold {
		r.backUp()
		r.postMany(r.stream.State().ID(), count, "lost")
		r.takeAll(r.stream)
		return lossTold{}
	}
	for name, history := range map[string]func(*resender) lossTold{
		"more replies than the list holds": func(r *resender) lossTold {
			r.attach("kept")
			return loseReplies(r, 2*message.MaxRecent)
		},
		"a leap at a fork": func(r *resender) lossTold {
			byAnotherCopy(r, func() { check(r.send(r.stream, "one", "two", "three")) })
			want := loseReplies(r, 1)
			r.stream = r.resume(stored(r.stream))
			r.wantError(r.send(r.stream, "another"), message.ErrForked)
			r.stream = r.resume(stored(r.stream))
			return want
		},
		"a message without a receipt": func(r *resender) lossTold {
			byAnotherCopy(r, func() { check(r.send(r.stream, "kept")) })
			r.backUp()
			r.attach("lost")
			return lossTold{Files: 1}
		},
		"a file without a receipt": func(r *resender) lossTold {
			byAnotherCopy(r, func() { r.attach("kept") })
			r.backUp()
			check(r.send(r.stream, "lost"))
			return lossTold{FirstMessage: 2, LastMessage: 2}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newResender(t)
			want := history(r)
			if loss := r.after(r.restore); loss != want {
				t.Errorf("the source was told %#v", loss)
			}
		})
	}
}
