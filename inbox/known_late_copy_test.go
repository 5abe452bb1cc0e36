//go:build knownbugs

package inbox

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

// An app has crashed with a message on its way, which the exit delivers only after the next run has been refused.
func TestKnownBugRefusedMessageArrivesLate(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{Quota: 50_000})
	source, text := r.source(), string(noise(30_000))
	check(errors.Join(r.send(source, string(noise(30_000))), source.Close()))
	state := stored(source)

	stall, stalled, deliver := make(chan struct{}), make(chan struct{}, 100), make(chan struct{})
	crashed := r.resumeVia(state, r.via(nil, func([]byte) error {
		select {
		case <-stall:
			stalled <- struct{}{}
			<-deliver
		default:
		}
		return nil
	}))
	must(crashed.Welcome(r.ctx))
	close(stall)
	late := must(crashed.Send(r.ctx, []byte(text)))
	<-stalled

	again := message.OpenAt(r.ctx, state, message.Route{Resumed: true, Dial: func(ctx context.Context, _ string) (net.Conn, error) { return r.dial(ctx) }})
	defer again.Close()
	outcome := r.send(again, text)
	r.wantError(outcome, message.ErrQuota)
	check(r.Delete(r.ctx, r.all()[0].Cursor))
	close(deliver)
	soon, cancel := context.WithTimeout(r.ctx, 10*time.Second)
	defer cancel()
	if late.Wait(soon) == nil && errors.Is(outcome, message.ErrRefused) {
		t.Errorf("the message is saved, after: %v", outcome)
	}
}
