package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// flood sends tiny texts, which the service deletes, until a few of them are refused although it holds none.
func (p process) flood(s *source, most uint64) message.Code {
	p.t.Helper()
	for s.saved.Number < most {
		before := s.saved
		refusal := p.send(s, repeated(200, "8 bytes.")...).Refusal
		if p.readAll(true); s.saved == before {
			return refusal
		}
	}
	return 0
}

func TestWhatAStreamLeavesBehindCountsAgainstItsQuota(t *testing.T) {
	t.Parallel()
	limits := roomy
	limits.Quota = 200_000
	p, hog := start(t, newMemory(), limits), newSource(1)
	if refusal, left := p.flood(hog, 20_000), p.status().Remembered; refusal != message.ErrQuota || left < limits.Quota || left > limits.Quota+freeRemains+1000 {
		t.Fatalf("after %d texts, it has left %d bytes and gets %v", hog.saved.Number, left, refusal)
	}
	if _, err := p.reply(hog, []byte("answer"), ""); err != nil || p.send(newSource(2), make([]byte, 60_000)).Refusal != 0 {
		t.Errorf("others are stopped too: %v", err)
	}
}

func TestTheKeysOfRepliesCountAgainstTheirQuota(t *testing.T) {
	t.Parallel()
	limits := roomy
	limits.Quota = 50_000
	for _, serials := range []bool{false, true} {
		p, s := start(t, newMemory(), limits), newSource(1)
		p.send(s, []byte("ask"))
		var err error
		for made := uint64(0); made < 8000 && err == nil; p.take(s) {
			drafts := make([]Draft, 200)
			for i := range drafts {
				if made++; serials {
					drafts[i].Serial = made
				}
				drafts[i].Stream, drafts[i].Key, drafts[i].Erase = s.id, fmt.Sprint(made), true
			}
			err = p.ReplyAll(t.Context(), drafts)[len(drafts)-1].Err
		}
		if errors.Is(err, message.ErrQuota) == serials {
			t.Errorf("with serials %v: %v", serials, err)
		}
	}
}

func TestNoStreamLeavesItsRemainsInTheReserve(t *testing.T) {
	t.Parallel()
	limits := roomy
	limits.Capacity = 600_000
	reserve := limits.Capacity / sharedPart
	for _, answered := range []bool{false, true} {
		p, hog, other := start(t, newMemory(), limits), newSource(1), newSource(2)
		if p.send(hog, []byte("first")); answered {
			testkit.Must(p.reply(hog, []byte("answer"), ""))
		}
		if refusal, room := p.flood(hog, 30_000), p.status().Room; refusal != message.ErrFull || room < reserve*7/8 {
			t.Errorf("answered %v: it gets %v, and has left %d of a reserve of %d", answered, refusal, room, reserve)
		}
		if refusal := p.send(other, make([]byte, 320)).Refusal; refusal != 0 {
			t.Errorf("answered %v: another source gets %v", answered, refusal)
		}
	}
}

func TestAServiceCanAnswerWhenAnsweredStreamsHaveFilledTheStore(t *testing.T) {
	t.Parallel()
	limits := roomy
	limits.Capacity = 1_200_000
	p, s := start(t, newMemory(), limits), newSource(1)
	p.send(s, []byte("first"))
	testkit.Must(p.reply(s, []byte("answer"), ""))
	for p.send(s, make([]byte, 3000)).Refusal == 0 {
	}
	if _, err := p.reply(s, make([]byte, 12_000), ""); err != nil {
		t.Error(err)
	}
}

func TestDeletingABannedStreamFreesItsRemains(t *testing.T) {
	t.Parallel()
	for _, keepMessages := range []bool{false, true} {
		db := newMemory()
		p, hog, small, ctx := start(t, db, roomy), newSource(1), newSource(2), t.Context()
		p.send(small, []byte("text"))
		if refusal := p.flood(hog, 3000); refusal != 0 {
			t.Fatal(refusal)
		}
		p.attach(hog, message.AttachmentID{1}, []byte("file"))
		p.send(hog, []byte("held"))
		testkit.Must(p.reply(hog, make([]byte, 100_000), "untaken"))
		testkit.Must(0, p.DeleteStream(ctx, hog.id, true))
		for _, banned := range []bool{true, false, true} {
			testkit.Must(0, p.Ban(ctx, hog.id, banned))
			p.pass(time.Minute)
		}
		if left := p.status().Remembered; left < 3000*textCost {
			t.Fatalf("a ban or a deletion by itself has left only %d", left)
		}
		asOf := testkit.Must(p.StreamNow(ctx, hog.id))
		for range 2 {
			testkit.Must(0, p.DeleteStreamAsOf(ctx, hog.id, keepMessages, asOf))
		}
		if held := len(p.readAll(true)); (held == 2) != keepMessages {
			t.Errorf("it holds %d messages", held)
		} else if keepMessages {
			p.pass(time.Minute)
		}
		rows, _ := db.size(tableArchive, tableTrail, tableMark, tableReply, tableKey, tableClosed, tablePiece)
		if status := p.status(); rows > 0 || status.Bytes != status.Remembered || status.Bytes > 3*streamCost {
			t.Errorf("%d rows are left, and %+v", rows, status)
		}
		if err := p.Ban(ctx, hog.id, false); !errors.Is(err, ErrInvalid) || p.send(hog, []byte("again")).Refusal != message.ErrBanned {
			t.Errorf("lifting the ban gives %v", err)
		}
		testkit.Must(0, errors.Join(p.Ban(ctx, small.id, true), p.DeleteStream(ctx, small.id, false), p.Ban(ctx, small.id, false)))
		p.pass(2 * longestIdle)
		if left := p.status().Bytes; left != 2*rowCost {
			t.Errorf("two streams that are forgotten count for %d", left)
		}
	}
}

func TestAFreedStreamsMarksShowNoGoingBack(t *testing.T) {
	t.Parallel()
	db := newMemory()
	p, hog := start(t, db, roomy), newSource(1)
	if refusal := p.flood(hog, 3000); refusal != 0 {
		t.Fatal(refusal)
	}
	testkit.Must(0, errors.Join(p.Ban(t.Context(), hog.id, true), p.DeleteStream(t.Context(), hog.id, false)))
	testkit.Must(0, errors.Join(p.Close(), HoldAtStart(t.Context(), db, Copied)))
	p = start(t, db, roomy)
	p.hello(hog)
	if err := p.resume(Latest); err != nil {
		t.Error(err)
	}
}

// An earlier release would lift the ban, and then take the source's marks for a sign that the store has gone back.
func TestNoBanIsFinalBesideAnEarlierRelease(t *testing.T) {
	t.Parallel()
	p, format := amongMachines(t, newMemory())
	hog := newSource(1)
	if refusal := p.flood(hog, 3000); refusal != 0 {
		t.Fatal(refusal)
	}
	for _, final := range []bool{false, true} {
		testkit.Must(0, errors.Join(p.Ban(t.Context(), hog.id, true), p.DeleteStream(t.Context(), hog.id, false)))
		if err := p.Ban(t.Context(), hog.id, false); errors.Is(err, ErrInvalid) != final || (p.send(hog, []byte("again")).Refusal != 0) != final {
			t.Errorf("with format %d, lifting the ban gives %v", format.Load(), err)
		}
		format.Store(formatVersion)
	}
}

func TestADeletionFreesAStreamThatWasBannedAsItsCallerLooked(t *testing.T) {
	t.Parallel()
	p, hog, ctx := start(t, newMemory(), roomy), newSource(1), t.Context()
	other := hog.id
	other[0]++
	if refusal := p.flood(hog, 3000); refusal != 0 {
		t.Fatal(refusal)
	}
	early := testkit.Must(p.StreamNow(ctx, hog.id))
	testkit.Must(0, p.Ban(ctx, hog.id, true))
	late := testkit.Must(p.StreamNow(ctx, hog.id))
	testkit.Must(0, p.Ban(ctx, other, true))
	for _, asOf := range []AsOf{early, late} {
		testkit.Must(0, p.DeleteStreamAsOf(ctx, hog.id, false, asOf))
		if left := p.status().Remembered; (left < largeRemains) != (asOf == late) {
			t.Errorf("a deletion that knew of the ban (%v) has left %d bytes", asOf == late, left)
		}
	}
}
