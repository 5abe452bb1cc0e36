//go:build knownbugs

package inbox

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
)

// The restore takes only a reply. The source has a receipt for all that the inbox ever held, and all of that remains.
func TestKnownBugNeedlessDoubt(t *testing.T) {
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
	if _, loss := r.comeBack(stored(source)); loss.EarlierMessages {
		t.Errorf("no message is gone, but the source is told: %v", &loss)
	}
}
