package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// Two processes do all kinds of things to a few streams, in one database or several. The service and the sources must see what a
// plain list would show them, and once all is deleted and forgotten, only the streams' IDs may be left.
func TestTheStoreAgreesWithAPlainModel(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		dbs, ctx := memories(rapid.SampledFrom([]int{1, 3}).Draw(t, "databases")), test.Context()
		both := []process{startOn(test, dbs, roomy), startOn(test, dbs, roomy)}
		defer func() { _ = errors.Join(both[0].Close(), both[1].Close()) }()
		sources := []*source{newSource(0), newSource(1), newSource(256)} // two share a database, and two a lane
		type held struct {
			stream  message.StreamID
			content []byte
		}
		var log []held
		replies, count := map[message.StreamID][][]byte{}, 0
		for _, s := range sources {
			both[0].send(s)
		}
		text := func() []byte {
			count++
			return bytes.Repeat(fmt.Append(nil, count, " "), rapid.SampledFrom([]int{1, 1, InlineSize}).Draw(t, "size"))
		}
		anyProcess := func() process { return both[rapid.IntRange(0, 1).Draw(t, "process")] }
		anySource := func() *source { return sources[rapid.IntRange(0, 2).Draw(t, "source")] }
		logOf := func(s *source) []held {
			return slices.DeleteFunc(slices.Clone(log), func(h held) bool { return h.stream != s.id })
		}
		anyEntry := func() (int, Entry) {
			if len(log) == 0 {
				t.Skip()
			}
			i := rapid.IntRange(0, len(log)-1).Draw(t, "entry")
			earlier := slices.DeleteFunc(slices.Clone(log[:i]), func(h held) bool { return h.stream != log[i].stream })
			return i, testkit.Must(anyProcess().ReadStream(ctx, log[i].stream, Ref{}, i+1))[len(earlier)]
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				s, bodies := anySource(), [][]byte{text(), text(), text()}
				retry := *s
				if first, second := anyProcess().send(s, bodies...), anyProcess().send(&retry, bodies...); first.Refusal != 0 || second.Saved != first.Saved {
					t.Fatalf("got %+v, and then %+v", first, second)
				}
				log = append(log, held{s.id, bodies[0]}, held{s.id, bodies[1]}, held{s.id, bodies[2]})
			},
			"attach": func(*rapid.T) {
				s, content := anySource(), text()
				anyProcess().attach(s, randomID(), content)
				log = append(log, held{s.id, content})
			},
			"reply": func(t *rapid.T) {
				s, body := anySource(), text()
				replies[s.id] = append(replies[s.id], body)
				for range 2 {
					if number := testkit.Must(anyProcess().reply(s, body, string(body))); number != uint64(len(replies[s.id])) {
						t.Fatalf("a reply got number %d", number)
					}
				}
			},
			"forward": func(t *rapid.T) {
				i, entry := anyEntry()
				s := anySource()
				result := anyProcess().ReplyAll(ctx, []Draft{{Stream: s.id, File: &FileRef{Ref: entry.Ref()}}})[0]
				if (result.Err == nil) != (entry.Number == 0) {
					t.Fatalf("forwarding number %d gave %v", entry.Number, result.Err)
				} else if result.Err == nil {
					replies[s.id] = append(replies[s.id], log[i].content)
				}
			},
			"take": func(t *rapid.T) {
				s := anySource()
				for _, reply := range anyProcess().take(s) {
					if !bytes.Equal(reply.Body, replies[s.id][reply.Number-1]) {
						t.Fatalf("reply %d is %.20q", reply.Number, reply.Body)
					}
				}
			},
			"withdraw": func(t *rapid.T) {
				if s := anySource(); len(replies[s.id]) > 0 {
					i := rapid.IntRange(0, len(replies[s.id])-1).Draw(t, "reply")
					replies[s.id][i] = nil
					testkit.Must(0, anyProcess().withdraw(s, uint64(i+1)))
				}
			},
			"delete": func(*rapid.T) {
				i, entry := anyEntry()
				log = slices.Delete(log, i, i+1)
				testkit.Must(0, anyProcess().Delete(ctx, entry.Ref()))
			},
			"acknowledge and delete": func(*rapid.T) {
				i, entry := anyEntry()
				log = slices.Delete(log, i, i+1)
				testkit.Must(anyProcess().Next(ctx, "desk", Step{Ack: []Ref{entry.Ref()}, Delete: true}))
			},
			"delete a stream": func(*rapid.T) {
				s := anySource()
				log = slices.DeleteFunc(log, func(h held) bool { return h.stream == s.id })
				testkit.Must(0, anyProcess().DeleteStream(ctx, s.id, false))
			},
			"": func(t *rapid.T) {
				p := anyProcess()
				all := p.entries()
				for _, s := range sources {
					entries := slices.DeleteFunc(slices.Clone(all), func(entry Entry) bool { return entry.Stream != s.id })
					if !slices.EqualFunc(entries, logOf(s), func(entry Entry, want held) bool {
						if entry.Number == 0 {
							entry.Body = testkit.Must(p.Chunk(ctx, entry, 0))
						}
						return bytes.Equal(entry.Body, want.content)
					}) {
						t.Fatalf("the log has %d entries of a stream, and should have %d others", len(entries), len(logOf(s)))
					}
					if own := testkit.Must(p.ReadStream(ctx, s.id, Ref{}, 1000)); !slices.EqualFunc(own, entries, func(a, b Entry) bool { return a.Ref() == b.Ref() }) {
						t.Fatalf("a stream has %d entries of the log's %d", len(own), len(entries))
					}
				}
			},
		})

		p := both[0]
		p.take(sources[0])
		p.trimAll()
		testkit.Must(0, p.DropConsumer(ctx, "desk"))
		p.pass(2 * message.Lifetime)
		rows := 0
		for _, db := range dbs {
			all, _ := db.(*memory).size()
			fixed, _ := db.(*memory).size(tableHeader, tableAgeing, tableLane, tableVerdict)
			rows += all - fixed
		}
		if status := p.status(); rows != len(sources) || status.Bytes != int64(len(sources))*rowCost || status.Remembered != status.Bytes {
			t.Fatalf("%d rows are left, and the status is %+v", rows, status)
		}
		p.pass(endedLifetime + time.Hour)
		if status := p.status(); status.Bytes != 0 {
			t.Fatalf("in the end the status is %+v", status)
		}
	})
}

func FuzzRecords(f *testing.F) {
	f.Add(encode(&streamRecord{Expiry: 1}))
	f.Add(encode(&streamRecord{Marks: streamMarks{Count: 1, Tail: make([]byte, markRandom), Spared: oldMarkAlone}}))
	f.Add(encode(&streamRecord{Expiry: 300, Replies: trail{Count: 1, Tail: make([]byte, 32)}, Texts: streamTexts{Archived: fullFilter}, short: true}))
	f.Add(encode(&uploadRecord{Name: []byte("name")}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if record, err := decode[streamRecord](value); err == nil && len(value) > 0 && len(encode(&record)) != len(value) {
			t.Error("a record changed its length")
		}
		_, _ = decode[uploadRecord](value)
		_, _ = decode[replyRecord](value)
		_, _ = decode[entryRecord](value)
		_, _ = decode[consumerRecord](value)
		_, _ = decode[numberRecord](value)
		_, _ = decode[spoolRecord](value)
		_, _ = decode[sparedFiles](value)
		_, _ = decode[keyRecord](value)
		_, _ = decode[arrivals](value)
		for range noticesIn(value) {
		}
	})
}
