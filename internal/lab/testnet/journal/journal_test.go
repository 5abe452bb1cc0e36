package journal

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/internal/lab/history"
	"lanternpost/internal/lab/testnet/plan"
)

func TestJournalCarriesOnAfterATornWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	events := []Event{{Sent, 1 << 50, 2, -3, 4, 5, 6}, {Kind: Saved, Number: 7}}
	for i, e := range events {
		var seen []Event
		w, err := Open(path, func(e Event) { seen = append(seen, e) })
		if err != nil || !slices.Equal(seen, events[:i]) {
			t.Fatalf("replayed %v, %v", seen, err)
		}
		if err := w.Append(e); err != nil {
			t.Fatal(err)
		}
		if _, err := w.file.WriteString("torn"); err != nil {
			t.Fatal(err)
		}
	}
	if whole, err := Replay(path, func(Event) {}); whole != 3*eventSize || err != nil {
		t.Errorf("%d whole bytes, %v", whole, err)
	}
}

func TestOnlyAResumedStreamMayReceiveAReplyAgain(t *testing.T) {
	id := history.NewStreamID(0, 0, 1)
	reply := func(number uint32) Event {
		return Event{Kind: Received, Stream: id, Number: number, At: 1, Value: uint64(number)}
	}
	resume := func(taken uint64) Event { return Event{Kind: Resumed, Stream: id, Value: taken} }
	for name, c := range map[string]struct {
		events []Event
		want   history.Runs
	}{
		"replayed":             {[]Event{reply(1), reply(2), resume(1), reply(2), reply(3)}, history.Runs{{1, 3}}},
		"repeated":             {[]Event{reply(1), reply(2), reply(2)}, history.Runs{{1, 2}, {2, 2}}},
		"replayed from before": {[]Event{reply(1), reply(2), resume(1), reply(1)}, history.Runs{{1, 2}, {1, 1}}},
	} {
		folded := NewClient([]plan.Stream{{Messages: make([]plan.Message, 3)}})
		for _, e := range c.events {
			folded.Apply(e)
		}
		if got := folded.Views[id].Received; !slices.Equal(got, c.want) {
			t.Errorf("%s: received %v, want %v", name, got, c.want)
		}
	}
}

func FuzzReplay(f *testing.F) {
	head, sent := Event{Kind: format, Value: version}.encode(), Event{Kind: Sent, Number: 1, At: 1}.encode()
	f.Add(slices.Concat(head[:], sent[:]))
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "journal")
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		client, service := NewClient([]plan.Stream{{Messages: make([]plan.Message, 2)}}), NewService()
		whole, _ := Replay(path, func(e Event) { client.Apply(e); service.Apply(e) })
		if whole > int64(len(data)) || client.Unanswered < 0 || client.Unanswered > 2 {
			t.Fatalf("%d whole bytes of %d; %d unanswered", whole, len(data), client.Unanswered)
		}
	})
}

func TestOnlyAReplyThatWasReceivedMayBeWithdrawn(t *testing.T) {
	c := NewClient(nil)
	for _, e := range []Event{
		{Kind: Received, Number: 7, Value: 1},
		{Kind: Resumed}, // from a backup
		{Kind: Withdrawn},
	} {
		c.Apply(e)
	}
	if view := c.Views[0]; view.Corrupt != 0 || len(view.Received) != 1 {
		t.Errorf("after a received reply was withdrawn: %+v", view)
	}
	if c.Apply(Event{Kind: Withdrawn}); c.Views[0].Corrupt != 1 {
		t.Errorf("after an unseen reply was withdrawn: %+v", c.Views[0])
	}
}
