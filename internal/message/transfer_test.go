package message

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
)

// Such an inbox skips the frames of steps.
func TestAnInboxWithoutMarksEndsATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := (&script{markless: true, answer: func(int, Position) []Frame { return nil }}).open(t)
		if err := stream.Attach(t.Context(), Attachment{Content: strings.NewReader("x"), Size: 1}); !errors.Is(err, ErrVersion) {
			t.Error(err)
		}
	})
}

func FuzzAnswers(f *testing.F) {
	var seed bytes.Buffer
	_ = WriteFrames(&seed, Replacement{}.Frame(), Frame{Kind: KindWelcome, Fields: Welcome{}, Payload: names},
		Frame{Kind: KindAnswer, Fields: Answer{Steps: 1}}, Frame{Kind: KindReply, Fields: Position{Number: 1}}, Frame{Kind: KindAnswer, Fields: Answer{Steps: 1, Code: ErrRemoved}})
	f.Add(seed.Bytes(), true)
	f.Add(seed.Bytes(), false)
	f.Fuzz(func(t *testing.T, input []byte, fetches bool) {
		j, steps := &job{transfer: &transfer{way: way{fetches: fetches}}}, []*step{{fetch: Fetch{Count: 1}}, {fetch: Fetch{Count: 2}}}
		if u := new(upload); !fetches {
			steps = []*step{{upload: u}, {upload: u, position: Position{Number: 1}, body: []byte("x")}}
		}
		j.begin(t.Context(), j.transfer, State{}, Route{})
		j.parent = newStream(t.Context(), State{}, Route{})
		j.queue(steps...)
		j.carrier = &connection{channel: &j.channel, circuit: direct{}, ctx: j.ctx}
		j.carrier.collect(nil, false)
		_ = j.carrier.read(bytes.NewReader(input))
		j.mu.Lock()
		defer j.mu.Unlock()
		if j.end(ErrClosed, nil); !steps[0].settled || !steps[1].settled || j.bytes != 0 {
			t.Errorf("%d bytes are left", j.bytes)
		}
	})
}
