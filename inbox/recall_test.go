package inbox

import (
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

// Whatever a hello recalls, the inbox answers. It sends the source only to a reply that it holds, and takes none for kept.
func FuzzRecall(f *testing.F) {
	const replies, tagSeries, tagFirstFiles = 6, 8, 9
	r := newRig(f, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(errors.Join(r.send(source, "tip"), source.Attach(r.ctx, file("a.pdf", noise(10), ""))))
	state, held := stored(source), []message.Position{{}}
	for range replies {
		must(r.Reply(r.ctx, state.ID(), []byte("reply"), ""))
		held = append(held, must(source.Receive(r.ctx)).Position)
	}
	check(source.Close())
	for _, number := range []uint64{0, 3, math.MaxUint64} {
		series := message.Encode(message.Encode([]byte{1}, number), message.Series{ID: message.SeriesID(held[1].Hash[:]), Last: number})
		f.Add(number, series, message.Encode(nil, message.Position{Number: number}))
	}
	f.Fuzz(func(t *testing.T, taken uint64, series, files []byte) {
		r.t, r.ctx = t, t.Context()
		state.Taken.Number = taken
		conn := must(message.Handshake(r.ctx, must(r.dial(r.ctx)), r.identity.ID()))
		defer conn.Close()
		hello := state.HelloFrame(conn)
		hello.Payload = message.Additions(hello.Payload).With(tagSeries, series).With(tagFirstFiles, files)
		if len(hello.Payload) > smallFrame/2 {
			return
		}
		check(message.WriteFrames(conn, hello))
		kind, body, err := message.ReadFrame(conn, func(int) error { return nil })
		if check(err); kind == message.KindRefusal {
			refusal, additions, _ := message.DecodeWithAdditions[message.Refusal](body)
			remains, _, _ := message.Decode[message.OldRemains](additions.Get(message.TagRemains))
			if had := remains.Had; refusal.Code != message.ErrLost && refusal.Code != message.ErrRecall || had.Number > replies || had != held[had.Number] {
				t.Errorf("the answer is %v, with %+v", refusal.Code, remains)
			}
		}
		if kept := r.summary(state.ID()).RepliesTaken; kept != 0 {
			t.Errorf("%d replies count as kept", kept)
		}
	})
}
