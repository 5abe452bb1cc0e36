package store

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

const day = 24 * time.Hour

func TestWhatIsDeletedLeavesABoundedAmountThatIsCounted(t *testing.T) {
	db := newMemory()
	p, s := start(t, db, roomy), newSource(1)
	first, count := *s, 0
	p.send(s)
	var rows [3]int
	var sizes [3]int64
	for round := range rows {
		const each = remembered + 2*trailPage
		p.addMarks(s, marksKept) // so that every round ends with as many
		p.send(s, repeated(each, "hello")...)
		var drafts []Draft
		for range each {
			p.attach(s, randomID(), []byte("x"))
		}
		for range rememberedKeys + 2*trailPage {
			count++
			drafts = append(drafts, Draft{Stream: s.id, Key: fmt.Sprint(count), Serial: uint64(count)})
		}
		p.ReplyAll(t.Context(), drafts)
		p.take(s)
		p.addMarks(s, markPage-int(p.send(s).Mark.Count%markPage)) // and with a full page
		p.hello(s)
		p.trimAll()
		rows[round], sizes[round] = db.size()
		fixed, fixedSize := db.size(tableVerdict, tableArchive) // for the names under which trimAll has read, and the old files
		rows[round], sizes[round] = rows[round]-fixed, sizes[round]-fixedSize
	}
	status := p.status()
	if verdicts, _ := db.size(tableVerdict); verdicts > len(rows) {
		t.Errorf("%d dropped consumers have left %d rows", len(rows), verdicts)
	}
	_, archive := db.size(tableArchive)
	if archive > (remembered+3*trailPage)*(2*uploadCost+3*textCost) {
		t.Errorf("the old files and texts take %d bytes", archive)
	}
	if rows[2] != rows[1] || sizes[2] != sizes[1] || status.Bytes != status.Remembered || status.Bytes < sizes[2]+archive {
		t.Errorf("rounds left %v rows of %v bytes, and the status is %+v", rows, sizes, status)
	}

	if number := testkit.Must(p.reply(s, nil, fmt.Sprint(count-rememberedKeys+1))); number != uint64(count-rememberedKeys+1) {
		t.Errorf("a key among the last %d gave reply %d", rememberedKeys, number)
	}
	if outcome := p.send(&first, []byte("hello")); outcome.Refusal != message.ErrForgotten || outcome.Held != s.saved {
		t.Errorf("a retry that is too old to judge gave %+v", outcome)
	}
}

func TestAKeyIsRecognisedForAsLongAsItsReplyIsHeld(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	p.send(s)
	drafts := make([]Draft, rememberedKeys+2*remembered)
	for i := range drafts {
		drafts[i] = Draft{Stream: s.id, Key: fmt.Sprint(i)}
	}
	for range 2 {
		for i, result := range p.ReplyAll(t.Context(), drafts) {
			if result.Err != nil || result.Ref.Number != uint64(i+1) {
				t.Fatalf("reply %d gave %+v", i+1, result)
			}
		}
		p.take(s)
	}
}

func TestSourcesTogetherKeepToTheCapacity(t *testing.T) {
	limits := roomy
	limits.Capacity = 1 << 20
	p := start(t, newMemory(), limits)
	var senders sync.WaitGroup
	for i := range 32 {
		senders.Go(func() { p.send(newSource(i), make([]byte, 60_000), make([]byte, 60_000)) })
	}
	senders.Wait()
	if status := p.status(); status.Bytes > limits.Capacity || status.Bytes < limits.Capacity/2 {
		t.Errorf("the status is %+v", status)
	}
}

func TestAFileForManyStreamsIsStoredOnce(t *testing.T) {
	db := newMemory()
	p, content := start(t, db, roomy), testkit.Random(message.ChunkSize)
	p.attach(newSource(100), randomID(), content)
	photo := p.entries()[0].Ref()
	var group []*source
	var drafts []Draft
	for i := range 50 {
		group = append(group, newSource(i))
		p.send(group[i])
		drafts = append(drafts, Draft{Stream: group[i].id, Key: "photo", File: &FileRef{Name: "photo.jpg", Ref: photo}})
	}
	for range 2 { // the second time, the original is gone
		for _, result := range p.ReplyAll(t.Context(), drafts) {
			if result.Err != nil || result.Ref.Number != 1 {
				t.Fatalf("got %+v", result)
			}
		}
		p.trimAll()
	}
	if pieces, _ := db.size(tablePiece); pieces != 1 || p.status().Bytes > 2*message.ChunkSize {
		t.Errorf("there are %d pieces, and the status is %+v", pieces, p.status())
	}
	withdrawn := p.pending(group[0], 1)[0]
	testkit.Must(0, p.withdraw(group[0], 1))
	if _, err := p.Piece(t.Context(), group[0].id, withdrawn.Position, 0); !errors.Is(err, ErrNotFound) {
		t.Errorf("a piece of a withdrawn file gave %v", err)
	}
	for _, s := range group[1:] {
		if got := p.take(s)[0].Body; string(got) != string(content) {
			t.Fatalf("a member got %d other bytes", len(got))
		}
	}
	if left, _ := db.size(tablePiece, tableShare); left != 0 || p.status().Bytes != p.status().Remembered {
		t.Errorf("%d rows are left, and the status is %+v", left, p.status())
	}
}

func TestRepliesDoNotStopTheirStreamFromSending(t *testing.T) {
	for _, limits := range []Limits{{Quota: 200_000, Capacity: 1 << 30}, {Quota: 1 << 30, Capacity: 2 << 20}} {
		limits.Retention = roomy.Retention
		p, s := start(t, newMemory(), limits), newSource(1)
		p.send(s)
		for _, size := range []int{60_000, 1000, 0} {
			for err := error(nil); err == nil; {
				_, err = p.reply(s, make([]byte, size), "")
			}
		}
		if outcome := p.send(s, make([]byte, 5000)); outcome.Refusal != 0 {
			t.Errorf("with %+v, sending gave %v", limits, outcome.Refusal)
		}
	}
}

func TestAStreamInUseDoesNotExpire(t *testing.T) {
	p, used, unused := start(t, newMemory(), roomy), newSource(1), newSource(2)
	p.send(unused)
	for range 5 {
		if outcome := p.send(used); outcome.Refusal != 0 {
			t.Fatal(outcome.Refusal)
		}
		p.pass(360 * day)
	}
	if outcome := p.send(unused); outcome.Refusal != message.ErrExpired {
		t.Errorf("an unused stream gave %v", outcome.Refusal)
	}
}

func TestAStreamGoesOnAfterARestore(t *testing.T) {
	for _, lost := range []int{3, 2 * remembered} {
		db := newMemory()
		p, s := start(t, db, roomy), newSource(1)
		kept := p.send(s, []byte("kept")).Saved
		backup := db.copy()
		p.send(s, repeated(lost, "lost")...)
		db.restore(backup)

		batch := s.batch([]byte("next"))
		batch.Recent = new(message.Recent)
		outcome := testkit.Must(p.Append(t.Context(), batch))
		if outcome.Refusal != message.ErrLost || outcome.Remains.Messages != kept.Number {
			t.Fatalf("got %+v", outcome)
		}
		batch.Shown = message.SetOf(outcome.Remains.Mark)
		for range 2 {
			if outcome := testkit.Must(p.Append(t.Context(), batch)); outcome.Refusal != 0 {
				t.Fatal(outcome.Refusal)
			}
		}
		entries, summary := p.entries(), testkit.Must(p.Streams(t.Context(), message.StreamID{}, 1))[0]
		if len(entries) != 2 || entries[1].Number != uint64(lost+2) || summary.Lost != uint64(lost) {
			t.Errorf("the log has %d entries, and the stream is %+v", len(entries), summary)
		}
	}
}

func TestASweepReachesEveryPartOfALargeTable(t *testing.T) {
	limits := roomy
	limits.Retention = 10 * day
	p, s := start(t, newMemory(), limits), newSource(1)
	p.send(s)
	reply := func(count int) {
		drafts := make([]Draft, count)
		for i := range drafts {
			drafts[i].Stream = s.id
		}
		p.ReplyAll(t.Context(), drafts)
	}
	reply(5)
	p.pass(5 * day)
	reply(3 * walkStep)
	p.pass(6 * day)
	for range 4 {
		p.pass(0)
	}
	if held := p.status().Bytes - p.status().Remembered; held != 3*walkStep*entryCost {
		t.Errorf("%d replies are held", held/entryCost)
	}
}

// A source comes back with an old state, from each distance around the edge of what is remembered.
func TestAnOldStateGetsNoWrongAnswer(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	var states []source
	for range remembered + 3*trailPage {
		states = append(states, *s)
		p.send(s, []byte("hello"))
	}
	for i, state := range states {
		judged, again, other := len(states)-i <= remembered, state, state
		repeat, fork := p.send(&again, []byte("hello")), p.send(&other, []byte("other"))
		known := repeat.Refusal == 0 && repeat.Saved.Number == uint64(i+1) && fork.Refusal == message.ErrForked
		unknown := repeat.Refusal == message.ErrForgotten && fork.Refusal == message.ErrForgotten && repeat.Saved == state.saved
		if !known && (judged || !unknown) || fork.Saved != state.saved {
			t.Fatalf("from %d back, a repeat gave %+v, and another text %+v", len(states)-i, repeat, fork)
		}
	}
	if entries := p.entries(); len(entries) != len(states) {
		t.Errorf("the log has %d of %d messages", len(entries), len(states))
	}
}
