package inbox

import (
	"testing"
	"time"

	"lanternpost/internal/message"
)

func TestAConnectionIsIdleOnceItsLongReplyHasArrived(t *testing.T) {
	t.Parallel()
	for _, confirms := range []bool{true, false} {
		onFakeTime(t, Config{Connections: 2}, func(r *rig, l lines) {
			state, body := r.newState(), noise(10_000)
			conn := r.greet(l.line(0), state)
			defer conn.Close()
			check(message.WriteFrames(conn, messageFrame([]byte("hello"))))
			check(awaitFrame(conn, message.KindReceipt))
			must(r.Reply(r.ctx, state.ID(), body, ""))
			r.expect(conn, message.KindMark)
			_, reply, err := message.ReadFrame(conn, anyFrame)
			check(err)
			word := message.Frame{Kind: message.KindPing}
			if taken, _, _ := message.Decode[message.Position](reply); confirms {
				word = message.Frame{Kind: message.KindProgress, Fields: message.Progress{Taken: taken, Bytes: uint64(len(body))}}
			}
			check(message.WriteFrames(conn, word))
			time.Sleep(idleTenure + time.Second)
			r.greet(l.line(0), r.newState()).Close()
		})
	}
}
