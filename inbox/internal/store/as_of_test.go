package store

import (
	"errors"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestDeletingAStreamTakesAnUnfinishedText(t *testing.T) {
	db, s := newMemory(), newSource(1)
	p := start(t, db, roomy)
	p.want("half a message", p.offer(s.pieces(4)[:2]...), 0)
	testkit.Must(0, p.DeleteStream(t.Context(), s.id, false))
	p.pass(2 * spoolLease)
	p.wantNothingHeld(db)
}

func TestDeletingAStreamLetsATextThatStillMovesEnd(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	pieces := s.pieces(4)
	p.want("half a message", p.offer(pieces[:2]...), 0)
	testkit.Must(0, p.DeleteStream(t.Context(), s.id, true))
	p.want("the next piece", p.offer(pieces[2]), 0)
	p.pass(2 * spoolLease)
	p.want("the last", p.offer(pieces[3]), 0)
}

func TestADeletionSparesWhatWasBegunAfterItsAsOf(t *testing.T) {
	db, s, ctx := newMemory(), newSource(1), t.Context()
	p := start(t, db, roomy)
	begin := func(id byte) {
		batch := uploadOf(message.AttachmentID{id}, []byte("a file"))
		batch.Messages = batch.Messages[:1]
		p.show(s, batch)
	}
	begin(1)
	asOf := testkit.Must(p.StreamNow(ctx, s.id))
	begin(2)
	testkit.Must(p.reply(s, []byte("later"), ""))
	p.take(s)
	p.want("half a message", p.offer(s.pieces(4)[:2]...), 0)
	testkit.Must(0, p.DeleteStreamAsOf(ctx, s.id, false, asOf))
	for _, table := range []byte{tableUpload, tableSpool, tableReply} {
		if rows, _ := db.size(table); rows != 1 {
			t.Errorf("table %c has %d rows", table, rows)
		}
	}
	p.pass(2 * spoolLease)
	if rows, _ := db.size(tableSpool); rows != 1 {
		t.Error("the later text has lapsed")
	}
	testkit.Must(0, p.DeleteStreamAsOf(ctx, s.id, false, testkit.Must(p.StreamNow(ctx, s.id))))
	p.wantNothingHeld(db)
}

func TestADeletionSparesTheUploadsThatItsAsOfHadNoRoomFor(t *testing.T) {
	db, s, ctx := newMemory(), newSource(1), t.Context()
	p := start(t, db, roomy)
	begin := func(count int) {
		for range count {
			batch := uploadOf(randomID(), []byte("a file"))
			batch.Messages = batch.Messages[:1]
			p.show(s, batch)
		}
	}
	begin(maxAttempts + 1)
	asOf := testkit.Must(p.StreamNow(ctx, s.id))
	begin(1)
	err := p.DeleteStreamAsOf(ctx, s.id, false, asOf)
	if left, _ := db.size(tableUpload); left != 2 || !errors.Is(err, ErrOutdated) {
		t.Errorf("it left %d uploads, and gave %v", left, err)
	}
	testkit.Must(0, p.DeleteStreamAsOf(ctx, s.id, false, testkit.Must(p.StreamNow(ctx, s.id))))
	p.wantNothingHeld(db)
}

func TestAnAsOfFromBeforeARestoreTouchesNothing(t *testing.T) {
	db, s, ctx := newMemory(), newSource(1), t.Context()
	p := start(t, db, roomy)
	p.send(s, []byte("first"))
	backup, earlier := db.copy(), *s
	p.send(s, []byte("lost"))
	asOf, desks := testkit.Must(p.StreamNow(ctx, s.id)), testkit.Must(p.ConsumerNow(ctx, "desk"))
	db.restore(backup)
	p.send(&earlier, []byte("in its place"))
	if err := p.DeleteStreamAsOf(ctx, s.id, false, asOf); !errors.Is(err, ErrOutdated) || len(p.entries()) != 2 {
		t.Errorf("it gave %v, and left %d", err, len(p.entries()))
	}
	testkit.Must(p.ConsumerNow(ctx, "desk"))
	if err := p.SkipAsOf(ctx, 0, "desk", desks); !errors.Is(err, ErrOutdated) {
		t.Errorf("a skip gave %v", err)
	}
}

func FuzzAsOf(f *testing.F) {
	owner := [16]byte{1}
	sound := asOfFrom(owner, &streamPast{unfinished: []bodyEnd{{1}}})
	for _, seed := range []AsOf{sound, sound[:len(sound)-2], asOfFrom([16]byte{2}, &streamPast{}), asOfFrom(owner, &consumerPast{})} {
		f.Add(string(seed))
	}
	f.Fuzz(func(t *testing.T, text string) {
		parts, err := partsOf[streamPast](AsOf(text), owner, 1)
		if err == nil && text != "" && asOfFrom(owner, parts...) != AsOf(text) || err != nil && AsOf(text) == sound {
			t.Errorf("%q gave %v, %v", text, parts, err)
		}
	})
}
