package store

import (
	"errors"
	"maps"
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

// asFormat3 returns a copy of a database without what format 4 records of keys and arrivals.
func asFormat3(db *memory) *memory {
	old := &memory{rows: db.copy()}
	maps.DeleteFunc(old.rows, func(k string, _ []byte) bool { return k[0] == tableArrivals })
	for k, value := range old.rows {
		switch k[0] {
		case tableHeader:
			old.rows[k] = append([]byte{3}, value[1:]...)
		case tableKey:
			old.rows[k] = value[:8]
		}
	}
	return old
}

func TestAKeyOfFormat3RefusesAnotherFileOfTheSameNameAndSize(t *testing.T) {
	db, s := newMemory(), newSource(1)
	p := start(t, db, roomy)
	p.attach(s, randomID(), []byte("gate A"))
	p.attach(s, randomID(), []byte("gate B"))
	attachments := testkit.Must(p.Read(t.Context(), 0, 2))
	forward := func(entry Entry) Result {
		return p.ReplyAll(t.Context(), []Draft{{Stream: s.id, Key: "stored", File: &FileRef{Cursor: entry.Cursor}}})[0]
	}
	testkit.Must(p.replyFile(s, "gate A", "posted"))
	testkit.Must(0, forward(attachments[0]).Err)

	p = start(t, asFormat3(db), roomy)
	if number, err := p.replyFile(s, "gate A", "posted"); number != 1 || forward(attachments[0]).Number != 2 {
		t.Errorf("a repeat was not recognised: %v", err)
	}
	if number, err := p.replyFile(s, "gate B", "posted"); !errors.Is(err, ErrConflict) {
		t.Errorf("another posted file gave %d, %v", number, err)
	}
	if got := forward(attachments[1]); !errors.Is(got.Err, ErrConflict) {
		t.Errorf("another stored file gave %v", got)
	}
}

func TestAFileOfFormat3IsReceivedOnlyOnceItIsFetched(t *testing.T) {
	db, s := newMemory(), newSource(1)
	p := start(t, db, roomy)
	p.send(s)
	testkit.Must(p.replyFile(s, "plan", ""))
	file := testkit.Must(p.Pending(t.Context(), s.id, s.Taken, 1))[0]
	s.Taken, s.Kept = file.Position, file.Number
	p.send(s)

	old := asFormat3(db)
	for fetched := range uint64(2) {
		p = start(t, old, roomy)
		p.want("the download", p.offer(Batch{Stream: s.id, Download: file.Position, Had: message.Had{Kept: fetched}}), 0)
		if got := testkit.Must(p.Streams(t.Context(), message.StreamID{}, 1))[0]; got.RepliesTaken != 1 || got.RepliesReceived != fetched {
			t.Errorf("with %d files fetched, the stream is %+v", fetched, got)
		}
	}
}
