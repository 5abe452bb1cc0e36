package inbox

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/message"
)

// resumeSlowly resumes a stream whose own first connection is late, so that a transfer's is ahead of it.
func (r *rig) resumeSlowly(state message.State) *message.Stream {
	var dials atomic.Int32
	dialling := make(chan struct{})
	source := r.resumeVia(state, func(ctx context.Context) (net.Conn, error) {
		if dials.Add(1) == 1 {
			close(dialling)
			time.Sleep(200 * time.Millisecond)
		}
		return r.dial(ctx)
	})
	<-dialling
	return source
}

func TestATransferThatMeetsALossFirstTellsAllOfItOnce(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source := r.source()
	check(r.send(source, "one"))
	r.backUp()
	check(errors.Join(r.send(source, "two"), source.Attach(r.ctx, file("lost.pdf", noise(10), "")), source.Close()))
	r.restore()

	before := stored(source)
	source = r.resumeSlowly(before)
	err := source.Attach(r.ctx, file("next.pdf", noise(20), ""))
	if _, loss := r.comeBack(before); !errors.Is(err, message.ErrWentBack) || loss != (lossTold{FirstMessage: 2, LastMessage: 2, Files: 1}) {
		t.Fatalf("the source was told: %v", err)
	}
	if err := r.resumeSlowly(stored(source)).Attach(r.ctx, file("next.pdf", noise(20), "")); err != nil {
		t.Errorf("the state has not moved past the loss: %v", err)
	}
}

// A file's pieces have numbers of their own, which must not pass for those of lost messages.
func TestARestoreDuringAnUploadCostsOnlyTime(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source := r.source()
	check(r.send(source, "one"))
	r.backUp()
	content, restored := noise(8<<20), false
	upload := file("minutes.pdf", content, "")
	upload.Progress = func(saved int64) {
		if saved > 0 && !restored {
			restored = true
			r.restore()
		}
	}
	check(errors.Join(source.Attach(r.ctx, upload), r.send(source, "two")))
	if all := r.all(); len(all) != 3 || all[1].Attachment.Size != int64(len(content)) {
		t.Errorf("the inbox holds %d messages and files", len(all))
	}
}
