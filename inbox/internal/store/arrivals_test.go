package store

import (
	"errors"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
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
				testkit.Must(p.reply(s, []byte("text"), ""))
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
				testkit.Must(0, p.withdraw(s, position.Number))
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

func TestAnyNumberOfUntakenRunsLeavesTheOthersTaken(t *testing.T) {
	const texts = 2*remembered + 10
	p, db, s := answerable(t)
	file := Draft{Stream: s.id, File: &FileRef{Ref: p.twoAttachments(s)[0].Ref()}}
	p.ReplyAll(t.Context(), slices.Repeat([]Draft{file, {Stream: s.id, Erase: true}}, texts))
	s.Taken, s.Kept = p.pending(s, math.MaxInt)[2*texts-1].Position, 2*texts
	p.send(s)
	for _, reply := range testkit.Must(p.Replies(t.Context(), s.id, 0, math.MaxInt)) {
		if reply.Taken != (reply.Number%2 == 0) {
			t.Fatalf("the source has every text and no file, and %+v", reply)
		}
	}
	if received := p.summary().RepliesReceived; received != texts {
		t.Errorf("%d of %d texts count as received", received, texts)
	}
	p.trimAll()
	p.pass(2 * message.Lifetime)
	if rows, _ := db.size(tableArrivals, tableUntaken); rows != 0 || p.status().Bytes != rowCost {
		t.Errorf("the stream has left %d rows, and the status is %+v", rows, p.status())
	}
}

func TestTheOneRowOfFormat5StillAnswersForAllItsRuns(t *testing.T) {
	const old = 2*arrivalsPage + 5
	p, db, s := answerable(t)
	p.ReplyAll(t.Context(), slices.Repeat([]Draft{{Stream: s.id}}, old-1))
	p.postFile(Draft{Stream: s.id}, "plan")
	testkit.Must(0, p.withdraw(s, arrivalsPage+1))
	rows, a := db.copy(), p.shardOf(s.id).alias(s.id)
	maps.DeleteFunc(rows, func(k string, _ []byte) bool { return k[0] == tableUntaken })
	rows[string(arrivalsKey(a))] = encode(&arrivals{Lacked: runs[uint64]{{arrivalsPage + 1, arrivalsPage + 1}, {old, old}}})
	db.restore(rows)

	p.post(Draft{Stream: s.id})
	testkit.Must(0, errors.Join(p.withdraw(s, old+1), p.withdraw(s, old-1)))
	p.take(s)
	p.trimAll()
	var untaken []uint64
	for _, reply := range testkit.Must(p.Replies(t.Context(), s.id, 0, math.MaxInt)) {
		if !reply.Taken {
			untaken = append(untaken, reply.Number)
		}
	}
	if !slices.Equal(untaken, []uint64{arrivalsPage + 1, old - 1, old + 1}) || p.summary().RepliesReceived != old-2 {
		t.Errorf("%v are not taken, and the stream is %+v", untaken, p.summary())
	}
}
