package messages

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/message"
	_ "lanternpost/internal/testkit/seeded"
	"lanternpost/lab/history"
	"lanternpost/lab/journal"
	"lanternpost/lab/scenario"
)

var id = history.NewStreamID(0, 0, 1)

func reply(number uint32) journal.Event {
	return journal.Event{Kind: journal.Received, Tag: journal.Tag{Stream: id, Number: number, Reply: number}}
}

func reopen(taken uint64) journal.Event {
	return journal.Event{Kind: journal.Opened, Tag: journal.Tag{Stream: id}, Number: taken}
}

func fold(events ...journal.Event) *history.ClientView {
	ledger := NewLedger([]Stream{{Messages: make([]Message, 3)}})
	for _, e := range events {
		ledger.Apply(e)
	}
	return ledger.Views[id]
}

func TestOnlyAResumedStreamMayReceiveAReplyAgain(t *testing.T) {
	for name, c := range map[string]struct{ got, want history.Runs }{
		"replayed":             {fold(reply(1), reply(2), reopen(1), reply(2), reply(3)).Received, history.Runs{{1, 3}}},
		"repeated":             {fold(reply(1), reply(2), reply(2)).Received, history.Runs{{1, 2}, {2, 2}}},
		"replayed from before": {fold(reply(1), reply(2), reopen(1), reply(1)).Received, history.Runs{{1, 2}, {1, 1}}},
	} {
		if !slices.Equal(c.got, c.want) {
			t.Errorf("%s: received %v, want %v", name, c.got, c.want)
		}
	}
}

func TestOnlyAReplyThatWasReceivedMayBeWithdrawn(t *testing.T) {
	withdrawn := journal.Event{Kind: journal.Withdrawn, Tag: journal.Tag{Stream: id}}
	if view := fold(reply(1), reopen(0), withdrawn); view.Corrupt != 0 || len(view.Received) != 1 {
		t.Errorf("after a received reply was withdrawn: %+v", view)
	}
	if view := fold(reply(1), reopen(0), withdrawn, withdrawn); view.Corrupt != 1 {
		t.Errorf("after an unseen reply was withdrawn: %+v", view)
	}
}

func FuzzReplay(f *testing.F) {
	f.Add([]byte(`{"time":"2027-01-01T00:00:00Z","kind":"saved","tag":{"s":1,"n":1}}` + "\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "journal")
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		ledger, readings := NewLedger([]Stream{{Messages: make([]Message, 2)}}), NewReadings()
		_ = journal.Replay(path, func(e journal.Event) { ledger.Apply(e); readings.Apply(e) })
		if ledger.Unanswered < 0 || ledger.Unanswered > 2 {
			t.Fatalf("%d unanswered", ledger.Unanswered)
		}
	})
}

func TestLargeSendsAreSplitWithoutLosingAByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(0, 3*message.MaxSize)
		send := scenario.Send{Bytes: size.Draw(t, "bytes"), ReplyBytes: size.Draw(t, "reply")}
		parts, left := appendParts(nil, send), send
		for _, m := range parts {
			left.Bytes, left.ReplyBytes = left.Bytes-int(m.Bytes), left.ReplyBytes-int(m.ReplyBytes)
			if max(m.Bytes, m.ReplyBytes)+FrameBytes > message.MaxSize {
				t.Fatalf("%+v is too large", m)
			}
		}
		timed := slices.IndexFunc(parts, func(m Message) bool { return m.Payload >= 0 })
		if left != (scenario.Send{}) || timed != len(parts)-1 || parts[timed].Payload != int64(send.Payload()) {
			t.Fatalf("%+v became %+v", send, parts)
		}
	})
}
