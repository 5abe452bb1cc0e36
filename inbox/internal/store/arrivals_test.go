package store

import (
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestAReplyIsTakenOnlyIfItsSourceConfirmedItBeforeItWasDeleted(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		p, s, ctx := start(test, newMemory(), roomy), newSource(1), test.Context()
		defer p.Close()
		p.send(s)
		type reply struct{ file, withdrawn, taken bool }
		var model []reply
		anyReply := func() (*reply, message.Position) {
			if len(model) == 0 {
				t.Skip()
			}
			i := rapid.IntRange(0, len(model)-1).Draw(t, "reply")
			return &model[i], testkit.Must(p.Replies(ctx, s.id, uint64(i), 1))[0].Position
		}
		t.Repeat(map[string]func(*rapid.T){
			"text": func(*rapid.T) {
				testkit.Must(p.Reply(ctx, s.id, []byte("text"), ""))
				model = append(model, reply{})
			},
			"file": func(*rapid.T) {
				testkit.Must(p.replyFile(s, "file", ""))
				model = append(model, reply{file: true})
			},
			"keep": func(*rapid.T) {
				if _, position := anyReply(); position.Number > s.Kept {
					s.Taken, s.Kept = position, position.Number
					p.send(s)
					for i, r := range model[:s.Kept] {
						model[i].taken = r.taken || !r.file && !r.withdrawn
					}
				}
			},
			"download": func(*rapid.T) {
				r, position := anyReply()
				testkit.Must(p.Append(ctx, Batch{Stream: s.id, Download: position, Had: message.Had{Kept: 1}}))
				r.taken = r.taken || r.file && !r.withdrawn
			},
			"withdraw": func(*rapid.T) {
				r, position := anyReply()
				r.withdrawn = true
				testkit.Must(0, p.Withdraw(ctx, s.id, position.Number))
			},
			"trim": func(*rapid.T) { p.trimAll() },
			"": func(t *rapid.T) {
				var count uint64
				for i, got := range testkit.Must(p.Replies(ctx, s.id, 0, 1000)) {
					if got.Taken != model[i].taken {
						t.Fatalf("reply %d is %+v, and its Taken is %v", i+1, model[i], got.Taken)
					} else if got.Taken {
						count++
					}
				}
				if summary := testkit.Must(p.Streams(ctx, message.StreamID{}, 1))[0]; summary.RepliesReceived != count {
					t.Fatalf("%d are taken, and the stream is %+v", count, summary)
				}
			},
		})
	})
}

func TestArrivalsStayBoundedAndNeverOverstate(t *testing.T) {
	const last = 6 * remembered
	var a arrivals
	for number := uint64(2); number <= last; number += 2 {
		a.lack(number)
		a.bound(last)
	}
	a = testkit.Must(decode[arrivals](encode(&a)))
	for number := uint64(1); number <= last; number++ {
		if taken := a.taken(number, last); taken && number%2 == 0 || !taken && number%2 == 1 && number > last-remembered {
			t.Fatalf("reply %d gave %v", number, taken)
		}
	}
}
