package inbox

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

func TestARefusalFollowsALongReplyOnASlowLine(t *testing.T) {
	t.Parallel()
	onFakeTime(t, Config{Quota: 400_000}, func(r *rig, l lines) {
		state := r.newState()
		conn := r.greet(l.line(100*time.Millisecond), state)
		defer conn.Close()
		must(r.Reply(r.ctx, state.ID(), noise(390_000), ""))
		go func() { _ = message.WriteFrames(conn, messageFrame(noise(400_000))) }()
		if reply, refusal := awaitFrame(conn, message.KindReply), awaitFrame(conn, message.KindReceipt); reply != nil || !errors.Is(refusal, message.ErrQuota) {
			r.t.Errorf("the reply gave %v, and the message %v", reply, refusal)
		}
	})
}

// The replies pass what may go early, so the refusal needs the handshake's end.
func TestARefusalFollowsRepliesToEarlyData(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	old := r.newState()
	source := r.resume(old)
	check(errors.Join(r.send(source, "first"), source.Close()))
	for range 2 {
		must(r.Reply(r.ctx, old.ID(), noise(MaxMessageSize), ""))
	}
	r.publishPrekey()
	var dialled atomic.Bool
	source = r.resumeVia(old, func(ctx context.Context) (net.Conn, error) {
		if dialled.Swap(true) {
			return nil, errCut // so only the first connection can bring the answer
		}
		return r.dial(ctx)
	})
	r.wantError(r.send(source, string(noise(100_000))), message.ErrForked)
}

// The source is still talking, so a hang-up would reset away what the kernel has yet to send.
func TestARefusedConnectionStaysOpenWhileRepliesDrain(t *testing.T) {
	t.Parallel()
	onFakeTime(t, Config{Quota: 50_000}, func(r *rig, l lines) {
		state := r.newState()
		conn := r.greet(l.line(0), state)
		defer conn.Close()
		must(r.Reply(r.ctx, state.ID(), noise(40_000), ""))
		check(errors.Join(awaitFrame(conn, message.KindReply), message.WriteFrames(conn, messageFrame(noise(50_000)))))
		r.wantError(awaitFrame(conn, message.KindReceipt), message.ErrQuota)
		for _, step := range []struct {
			wait time.Duration
			open int
		}{{time.Minute, 1}, {stallTimeout, 0}} {
			if time.Sleep(step.wait); r.seats.taken() != step.open {
				r.t.Errorf("after %v more, %d are open", step.wait, r.seats.taken())
			}
		}
	})
}
