package store

import (
	"maps"
	"slices"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// asFormat3 returns a copy of a database without what later formats record of keys, arrivals and marks.
func asFormat3(db *memory) *memory {
	old := &memory{rows: db.copy()}
	old.changeHeader(func(h *header) { h.Version = 3 })
	maps.DeleteFunc(old.rows, func(k string, _ []byte) bool {
		return slices.Contains([]byte{tableArrivals, tableUntaken, tableFileReply, tableMark}, k[0])
	})
	for k, value := range old.rows {
		switch k[0] {
		case tableKey:
			old.rows[k] = value[:8]
		case tableStream:
			record := testkit.Must(decode[streamRecord](value))
			record.Marks, record.Answers = streamMarks{}, streamAnswers{}
			old.rows[k] = encode(&record)
		}
	}
	return old
}

func TestAFileOfFormat3IsReceivedOnlyOnceItIsFetched(t *testing.T) {
	p, db, s := answerable(t)
	testkit.Must(p.replyFile(s, "plan", ""))
	file := p.pending(s, 1)[0]
	s.Taken, s.Kept = file.Position, file.Number
	p.send(s)

	old := asFormat3(db)
	for fetched := range uint64(2) {
		p = start(t, old, roomy)
		outcome := testkit.Must(p.Append(t.Context(), Batch{Stream: s.id, Download: file.Position, Had: message.Had{Kept: fetched}}))
		if got := p.summary(); outcome.Refusal != 0 || got.RepliesTaken != 1 || got.RepliesReceived != fetched {
			t.Errorf("with %d files fetched, the download got %v, and the stream is %+v", fetched, outcome.Refusal, got)
		}
	}
}

// oldStoreWithADeletion returns a store that has trimmed two replies, of which the source has kept neither, and the first is deleted.
func oldStoreWithADeletion(t *testing.T, format uint8) (_ *memory, _ *source, replies [2]message.Position) {
	p, db, s := answerable(t)
	if format == 3 {
		p.ReplyAll(t.Context(), []Draft{{Stream: s.id}, {Stream: s.id}})
		p.trimAll()
		testkit.Must(0, p.withdraw(s, 1))
		return asFormat3(db), s, [2]message.Position{p.replyNumbered(s, 1).Position, p.replyNumbered(s, 2).Position}
	}
	db, replies = newMemory(), [2]message.Position{{Number: 1, Hash: message.Hash{1}}, {Number: 2, Hash: message.Hash{2}}}
	expiry := message.DayOf(SystemClocks().Now()) + 100
	put := func(k key, record any) { db.rows[string(k)] = message.Encode(nil, record) }
	if put(in(tableHeader), headerV2{Version: format}); format == 1 {
		put(in('C').id(s.id), streamRecordV1{Expiry: expiry, LastReply: replies[1]})
		put(in('H').id(s.id).number(1), replyRecordV1{Tag: replies[0].Hash, Withdrawn: true})
		put(in('H').id(s.id).number(2), replyRecordV1{Tag: replies[1].Hash})
	} else {
		put(in('N').id(s.id), streamRecordV2{Expiry: expiry, LastReply: replies[1]})
		put(in('P').id(s.id).number(1), replyRecordV2{Tag: replies[0].Hash, Withdrawn: true})
		put(in('P').id(s.id).number(2), replyRecordV2{Tag: replies[1].Hash, Unwanted: true})
	}
	return db, s, replies
}

// Formats 2 and 3 left the same of a file that was fetched and trimmed as of a reply that was withdrawn. Format 1 had no files.
func TestAReplyThatAnEarlierReleaseDeletedIsTakenOnlyIfItsSourceHadComeToIt(t *testing.T) {
	for _, format := range []uint8{1, 2, 3} {
		for _, before := range []string{"nothing", "the first", "both"} {
			db, s, replies := oldStoreWithADeletion(t, format)
			p := start(t, inheritingAll(db), roomy)
			switch s.marks = message.SetOf(message.OldMark); before {
			case "the first":
				s.Taken = replies[0]
			case "both": // and the second is withdrawn before the source says that it has kept it
				s.Taken = replies[1]
				testkit.Must(0, p.withdraw(s, 2))
			}
			p.comeBack(s)
			p.take(s)
			s.Kept = 2
			p.comeBack(s)

			want := []bool{format > 1 && before != "nothing", before != "both"}
			var received uint64 // the fate of what formats 2 and 3 have trimmed is unknown
			if format == 1 && want[1] {
				received = 1
			}
			if got := []bool{p.replyNumbered(s, 1).Taken, p.replyNumbered(s, 2).Taken}; !slices.Equal(got, want) || p.summary().RepliesReceived != received {
				t.Errorf("from format %d, with %s sent before, taken is %v, and the stream is %+v", format, before, got, p.summary())
			}
		}
	}
}

func TestAReplyThatFormat3DeletedBeforeAnyTrimIsNeverTaken(t *testing.T) {
	p, db, s := answerable(t)
	testkit.Must(0, p.Withdraw(t.Context(), s.id, p.post(Draft{Stream: s.id}), ""))
	s.Taken, s.Kept, s.marks = p.replyNumbered(s, 1).Position, 1, message.SetOf(message.OldMark)
	p = start(t, asFormat3(db), roomy)
	if p.comeBack(s); p.replyNumbered(s, 1).Taken || p.summary().RepliesTaken != 1 {
		t.Errorf("the stream is %+v", p.summary())
	}
}

func TestAReplyThatIsWithdrawnAfterTheUpgradeIsNotMistakenForAFetchedFile(t *testing.T) {
	p, db, s := answerable(t)
	p.post(Draft{Stream: s.id})
	p.postFile(Draft{Stream: s.id}, "plan")
	p.trimAll()
	file := p.pending(s, 2)[1].Position
	p.download(s, file)

	p = start(t, asFormat3(db), roomy)
	testkit.Must(0, p.withdraw(s, 1))
	s.Taken, s.Kept, s.marks = file, 2, message.SetOf(message.OldMark)
	if p.comeBack(s); p.replyNumbered(s, 1).Taken || p.summary().RepliesTaken != 2 {
		t.Errorf("the stream is %+v", p.summary())
	}
}
