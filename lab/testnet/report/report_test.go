package report

import (
	"encoding/xml"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
	"lanternpost/lab/history"
	"lanternpost/lab/journal"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/plan"
)

const client, inbox, entry, exit = 0, 1, 2, 3

var zero = time.Unix(1e9, 0)

// play reports on one stream over relays of 80 Mbit/s, with a drain of 20 s. Answer gives each message's events.
func play(t *testing.T, sends []scenario.Send, faults []scenario.Fault, answer func(number int, due time.Time) []journal.Event) *Report {
	s := &scenario.Scenario{
		Hosts: []scenario.Host{
			{Kind: scenario.Client, Mbit: 1000}, {Kind: scenario.Destination, Mbit: 1000},
			{Kind: scenario.Relay, Mbit: 80, Entry: true}, {Kind: scenario.Relay, Mbit: 80, Exit: true},
			{Kind: scenario.Relay, Mbit: 80}, {Kind: scenario.Authority},
		},
		Streams: []scenario.Stream{{Client: client, Destination: inbox}}, Sends: sends, Faults: faults,
	}
	p := testkit.Must(plan.New(s, plan.Settings{Name: "<b>", Machines: 1, Epoch: config.Duration(time.Hour), Drain: config.Duration(20 * time.Second)}))
	p.Phases = []plan.Phase{{Name: "early"}, {Name: "late", From: config.Duration(10 * time.Second)}}
	path, id := filepath.Join(t.TempDir(), "journal"), history.NewStreamID(client, 0, 1)
	w, record := testkit.Must(journal.Open(path)), NewRecord(p.Fingerprint(), 0)
	service := &history.ServiceView{}
	for i, send := range sends {
		for _, e := range append([]journal.Event{{Kind: journal.Sent, Ends: [2]uint16{entry, exit}}}, answer(i+1, zero.Add(send.At))...) {
			if e.Kind != journal.Closed {
				e.Tag.Stream, e.Tag.Number = id, uint32(i+1)
			}
			w.Add(e)
			switch e.Kind {
			case journal.Saved:
				service.Stored.Append(e.Tag.Number)
			case journal.Received:
				service.Replied.Append(e.Tag.Reply)
			}
		}
	}
	record.Zero, record.Streams.Services[id] = zero, service
	testkit.Must(0, record.AddClient(p, client, path))
	return testkit.Must(New(p, []*Record{record}))
}

func TestUnansweredAttachmentsFailARunThatHadRoomForThem(t *testing.T) {
	for name, c := range map[string]struct {
		offered, answered int // attachments of 1 MB, where half of the links carry 105 MB in time
		fault             scenario.Fault
		passes            bool
	}{
		"all answered":                {offered: 50, answered: 50, passes: true},
		"none answered":               {offered: 50},
		"one left over":               {offered: 50, answered: 49},
		"overload, with full links":   {offered: 500, answered: 150, passes: true},
		"overload, with a collapse":   {offered: 500, answered: 20},
		"a relay's link shrinks":      {offered: 50, answered: 20, fault: scenario.Fault{Action: scenario.Cap, Host: exit, Value: 8}, passes: true},
		"the user's own link shrinks": {offered: 50, answered: 20, fault: scenario.Fault{Action: scenario.Cap, Host: client, Value: 8}, passes: true},
		"the inbox dies for good":     {offered: 50, answered: 2, fault: scenario.Fault{At: 15 * time.Second, Action: scenario.Kill, Host: inbox}, passes: true},
	} {
		sends := make([]scenario.Send, c.offered)
		for i := range sends {
			sends[i].Bytes = 1e6
		}
		r := play(t, sends, []scenario.Fault{c.fault}, func(number int, due time.Time) []journal.Event {
			if number > c.answered {
				return nil
			}
			return []journal.Event{{Kind: journal.Saved, Time: due.Add(time.Second)}}
		})
		if strings.Contains(r.Text(), "PASSED") != c.passes || errors.Is(r.Err(), ErrUnanswered) == c.passes {
			t.Errorf("%s: %v", name, r.Err())
		}
	}
}

func TestAReplysWaitCountsFromItsPosting(t *testing.T) {
	sends := []scenario.Send{{At: time.Second, Bytes: 100, ReplyBytes: 100, ReplyAfter: 15 * time.Second}, {At: 12 * time.Second, Bytes: 100}}
	r := play(t, sends, []scenario.Fault{{At: 10 * time.Second, Action: scenario.Kill, Host: exit}}, func(number int, due time.Time) []journal.Event {
		if number == 2 {
			return []journal.Event{{Kind: journal.Saved, Time: due.Add(2 * time.Second)}}
		}
		return []journal.Event{
			{Kind: journal.Saved, Time: due.Add(300 * time.Millisecond)},
			{Kind: journal.Received, Time: zero.Add(19 * time.Second), Span: 16 * time.Second, Tag: journal.Tag{Reply: 1}},
		}
	})
	if r.Err() != nil || r.Calm.Max != 300 || r.ToSource.Max != 3000 || r.ToIdleSource.Count != 1 || r.ToSourceHostsUp.Count != 1 || r.HostsUp.Count != 1 || r.PathStruck.Max != 2000 {
		t.Error(r.Text())
	}
	path := filepath.Join(t.TempDir(), "report.html")
	if err := r.WriteHTML(path); err != nil {
		t.Fatal(err)
	}
	if text := string(testkit.Must(os.ReadFile(path))); !strings.Contains(text, "<svg") || strings.Contains(text, "<b>") {
		t.Error(text)
	}
	testkit.Must(0, r.WriteSVG(path))
	if err := xml.Unmarshal(testkit.Must(os.ReadFile(path)), new(struct{})); err != nil {
		t.Error(err)
	}
}

func TestAPhaseGivesReceiptsApartFromReplies(t *testing.T) {
	r := play(t, []scenario.Send{{At: time.Second, Bytes: 100, ReplyBytes: 100}}, nil, func(_ int, due time.Time) []journal.Event {
		return []journal.Event{
			{Kind: journal.Saved, Time: due.Add(300 * time.Millisecond)},
			{Kind: journal.Received, Time: zero.Add(15 * time.Second), Span: 11 * time.Second, Tag: journal.Tag{Reply: 1}},
		}
	})
	early, late := r.Phases[0], r.Phases[1]
	if early.Warm.Max != 14000 || early.Receipts.Max != 300 || early.Replies.Count != 0 || late.Receipts.Count != 0 || late.Replies.Max != 4000 {
		t.Error(r.Text())
	}
}

func TestEveryTenSecondsOfAPhaseHaveTheirOwnP99(t *testing.T) {
	sends := []scenario.Send{{At: 9 * time.Second, Bytes: 100}, {At: 19 * time.Second, Bytes: 100}, {At: 20 * time.Second, Bytes: 100}, {At: 35 * time.Second, Bytes: 100}}
	r := play(t, sends, []scenario.Fault{{At: 30 * time.Second, Action: scenario.Kill, Host: exit}}, func(number int, due time.Time) []journal.Event {
		return []journal.Event{{Kind: journal.Saved, Time: due.Add(time.Duration(number) * 100 * time.Millisecond)}}
	})
	got, want := append(r.Phases[0].Windows, r.Phases[1].Windows...), []Window{{0, 100, 100}, {10, 200, 200}, {20, 300, 300}, {30, 400, 0}}
	if !slices.Equal(got, want) || r.Phases[1].worstWindow() != (Window{Warm: 400, Intact: 300}) {
		t.Errorf("got %v", got)
	}
}

func TestPhasesKeepTheirWaitsAndBreaksApart(t *testing.T) {
	sends := []scenario.Send{
		{At: time.Second, Bytes: 100}, {At: 2 * time.Second, Bytes: 1e6},
		{At: 15 * time.Second, Bytes: 100}, {At: 20 * time.Second, Bytes: 1e6},
	}
	r := play(t, sends, []scenario.Fault{{At: 12 * time.Second, Action: scenario.Kill, Host: exit}}, func(number int, due time.Time) []journal.Event {
		events := []journal.Event{{Kind: journal.Closed, Time: due, Text: "lost", Ends: [2]uint16{entry, exit}, Number: inbox}}
		if number < 4 {
			events = append(events, journal.Event{Kind: journal.Saved, Time: due.Add(time.Duration(number+1) * time.Second)})
		}
		return events
	})
	early, late := r.Phases[0], r.Phases[1]
	if early.Warm.Max != 2000 || early.Intact.Count != 1 || early.BulkAnswered != 1 || early.BrokenIntact["lost"] != 2 || len(early.Slowest) != 4 || early.Slowest[0].Share != 1 {
		t.Errorf("%+v", early)
	}
	if late.Warm.Max != 4000 || late.Intact.Count != 0 || late.BulkAnswered != 0 || late.Broken != 2 || len(late.BrokenIntact) != 0 || late.GoodputMbit >= early.GoodputMbit {
		t.Errorf("%+v", late)
	}
	if len(r.Circuits.FirstBreaks) != 2 || r.Circuits.BrokenIntact["lost"] != 2 {
		t.Errorf("%+v", r.Circuits)
	}
}
