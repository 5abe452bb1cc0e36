package store

import (
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestTheFateOfAReplyThatAnEarlyReleaseDeletedIsUnknown(t *testing.T) {
	for _, format := range []uint8{2, 3} {
		db, s, replies := oldStoreWithADeletion(t, format)
		p := start(t, inheritingAll(db), roomy)
		s.marks, s.Taken = message.SetOf(message.OldMark), replies[0] // it was only told of the withdrawal
		p.comeBack(s)
		p.post(Draft{Stream: s.id})
		p.trimAll()
		testkit.Must(0, p.withdraw(s, 3))
		for number, want := range []Fate{FateUnknown, FateWaiting, FateWithdrawn} {
			if got := p.replyNumbered(s, uint64(number+1)); got.Fate() != want || p.summary().RepliesReceived != 0 {
				t.Errorf("from format %d came %+v, in %+v", format, got, p.summary())
			}
		}
	}
}

// inheritingAll completes asFormat3, for the streams' records did not then say which replies were inherited.
func inheritingAll(db *memory) *memory {
	for k, value := range db.rows {
		if k[0] == tableStream {
			record := testkit.Must(decode[streamRecord](value))
			record.Inherited = record.Replies.Count
			db.rows[k] = encode(&record)
		}
	}
	return db
}

func TestAnInheritedFileIsUnknownUntilItIsFetched(t *testing.T) {
	p, db, s := answerable(t)
	p.post(Draft{Stream: s.id})
	p.postFile(Draft{Stream: s.id}, "plan")
	file := p.pending(s, 2)[1].Position
	s.Taken, s.Kept = file, 2
	p.send(s)
	p, s.marks = start(t, inheritingAll(asFormat3(db)), roomy), message.SetOf(message.OldMark)
	for fetched, want := range []Fate{FateUnknown, FateTaken} {
		if p.replyNumbered(s, 1).Fate() != FateTaken || p.replyNumbered(s, 2).Fate() != want || p.summary().RepliesReceived != uint64(1+fetched) {
			t.Errorf("the file is %+v, in %+v", p.replyNumbered(s, 2), p.summary())
		}
		p.comeBack(s)
		p.download(s, file)
	}
}
