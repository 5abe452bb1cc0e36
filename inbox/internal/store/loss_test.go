package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// recall dials with a recent list, and fails the test unless the answer is a loss.
func (p process) recall(s *source, base message.MarkSet, items ...message.Item) message.Remains {
	p.t.Helper()
	batch := s.batch()
	batch.First, batch.Recent = true, &message.Recent{Base: base, Items: items}
	outcome := p.show(s, batch)
	if outcome.Refusal != message.ErrLost || outcome.Checked {
		p.t.Fatalf("a recent list gave %+v", outcome)
	}
	return outcome.Remains
}

// goOn is what a source does once it has told its application of a loss.
func (s *source) goOn(remains message.Remains) {
	s.marks, s.Had, s.replay = message.SetOf(remains.Mark), message.Had{}, remains.Replies
}

func fileItem(outcome Outcome) message.Item {
	return message.Item{Kind: message.ItemFile, Number: outcome.File, Print: outcome.Print}
}

// attachAll uploads files whose contents are their keys.
func (p process) attachAll(s *source, keys ...string) (items []message.Item) {
	for _, key := range keys {
		var id message.AttachmentID
		copy(id[:], key)
		items = append(items, fileItem(p.attach(s, id, []byte(key))))
	}
	return items
}

func TestALossSaysWhichRecentItemsAndWhichBaseTheStoreHas(t *testing.T) {
	db := newMemory()
	p, s := start(t, db, roomy), newSource(1)
	exchange := func(text string) []message.Item {
		saved := p.send(s, []byte(text)).Saved
		testkit.Must(p.Reply(t.Context(), Draft{Stream: s.id, Body: []byte(text)}))
		return append(p.attachAll(s, text), message.MessageItem(saved), message.ReplyItem(message.ItemReply, p.take(s)[0].Position))
	}
	items := exchange("kept")
	base, backup := *s, db.copy()
	items = append(items, exchange("lost")...)
	lost := *s
	db.restore(backup)
	*s = base
	exchange("other") // another copy of the state takes the same numbers
	items = append(items, message.MessageItem(message.Position{Number: 3}), message.Item{Kind: 99})

	remains := p.recall(&lost, base.marks, items...)
	if want := []bool{true, true, true, false, false, false, false, false}; !slices.Equal(remains.Has, want) || !remains.HasBase {
		t.Errorf("got %+v", remains)
	}
	if remains.Messages != 2 || remains.Files != 2 || remains.Replies != 2 || message.SetOf(remains.Mark) != s.marks {
		t.Errorf("got %+v", remains)
	}
	if p.recall(&lost, base.marks.With(lost.marks)).HasBase {
		t.Error("the store has a base of which it lacks a mark")
	}
}

func TestFilesThatAreSentAgainHideNoLostOne(t *testing.T) {
	for _, count := range []int{1, message.MaxRecent + 1} {
		db := newMemory()
		p, s := start(t, db, roomy), newSource(1)
		var photos []string
		for i := range count {
			photos = append(photos, fmt.Sprint("photo", i))
		}
		monday := db.copy()
		p.attachAll(s, append([]string{"draft"}, photos...)...)
		tuesday := db.copy()
		db.restore(monday)
		s.goOn(p.recall(s, ""))
		minutes, base := p.attachAll(s, "minutes"), s.marks
		items := append(minutes, p.attachAll(s, photos...)...)
		db.restore(tuesday) // which has every photo, in the same place

		p.want("a hello", p.hello(s).Refusal, message.ErrRecall)
		if remains := p.recall(s, base, items...); remains.HasBase || remains.Has[0] || slices.Contains(remains.Has[1:], false) {
			t.Errorf("after %d photos, got %+v", count, remains)
		}
	}
}

func TestAFileIsFoundByItsContentInAnyPlaceOfAnyStore(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	items := append(p.attachAll(s, "cover", "photo"), fileItem(p.attach(s, message.AttachmentID{1}, []byte("first draft"))))
	other := start(t, newMemory(), roomy) // it has another secret, and the same key
	other.attach(newSource(1), message.AttachmentID{1}, []byte("second draft"))
	other.attachAll(newSource(1), "photo", "cover")
	if has := other.recall(s, "", items...).Has; !slices.Equal(has, []bool{true, true, false}) {
		t.Errorf("got %v", has)
	}
	if repeat := p.attachAll(s, "cover")[0]; repeat != items[0] {
		t.Errorf("a file was %v, and its repeat is %v", items[0], repeat)
	}
}

// An old file is never forgotten.
func TestWhatIsForgottenCountsAsLacking(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	items := append(p.attachAll(s, "first"), message.MessageItem(p.send(s, []byte("first")).Saved))
	old := *s
	p.send(s, repeated(remembered+trailPage, "more")...)
	for range remembered + trailPage {
		p.attach(s, randomID(), []byte("x"))
	}
	p.addMarks(s, marksKept)
	p.hello(s)
	p.send(s, []byte("ages"))
	p.send(s, []byte("them"))
	if remains := p.recall(&old, old.marks, items...); remains.HasBase || !slices.Equal(remains.Has, []bool{true, false}) {
		t.Errorf("got %+v", remains)
	}
	if claims := p.status().LossClaims; claims != 0 {
		t.Errorf("an old copy of a state made %d claims of a loss", claims)
	}
}

func TestALossIsClaimedOnceHoweverManyConnectionsMeetIt(t *testing.T) {
	db := newMemory()
	p, s := start(t, db, roomy), newSource(1)
	empty := db.copy()
	p.send(s, []byte("lost"))
	db.restore(empty)
	p.want("an upload", p.attach(s, randomID(), []byte("x")).Refusal, message.ErrRecall)
	p.want("a hello", p.hello(s).Refusal, message.ErrRecall)
	p.recall(s, "")
	s.goOn(p.recall(s, ""))
	if streams := testkit.Must(p.Streams(t.Context(), message.StreamID{}, 1)); len(streams) != 0 {
		t.Error("a claim alone has made a stream")
	}
	p.want("the next message", p.send(s, []byte("next")).Refusal, 0)
	if claims := p.status().LossClaims; claims != 1 {
		t.Errorf("there are %d claims", claims)
	}
}

func TestATransferWhoseOwnPartIsGoneClaimsNoLoss(t *testing.T) {
	p, s := start(t, newMemory(), withRoomFor(16)[message.ErrQuota]), newSource(1)
	paused := s.chunks(1, 16)
	p.want("a download of nothing", p.offer(Batch{Stream: s.id, Download: message.Position{Number: 1}}), message.ErrLost)
	p.want("the start", p.offer(paused[:13]...), 0)
	p.pass(time.Hour)
	p.want("a file that needs its room", p.offer(s.chunks(2, 16)...), 0)
	p.want("going on", p.offer(paused[13]), message.ErrLost)
	if claims := p.status().LossClaims; claims != 0 {
		t.Errorf("there are %d claims", claims)
	}
}

func TestAGapIsTakenOnlyWithAMessageAndWithinBounds(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	first, lost := p.send(s, []byte("first")).Saved, *s
	s.saved = chained(first, []byte("lost"))[0].Position
	if outcome := p.hello(s); outcome.Refusal != 0 || outcome.Held != first {
		t.Errorf("a hello gave %+v", outcome)
	}
	p.want("a message after the gap", p.send(s, []byte("third")).Refusal, 0)
	p.want("a late copy of the lost one", p.send(&lost, []byte("lost")).Refusal, message.ErrForked)
	s.saved.Number = maxRejoin
	p.want("a leap too far", p.send(s, []byte("far")).Refusal, message.ErrProtocol)
	p.want("a reply that never was", p.show(s, Batch{Had: message.Had{Taken: message.Position{Number: 1}}}).Refusal, message.ErrProtocol)
}

func TestAWithdrawalThatARestoreUndoesIsDeliveredAndNotCalledTaken(t *testing.T) {
	db := newMemory()
	p, s := start(t, db, roomy), newSource(1)
	p.send(s, []byte("question"))
	answer := testkit.Must(p.Reply(t.Context(), Draft{Stream: s.id, Body: []byte("answer")}))
	backup := db.copy()
	testkit.Must(0, p.Withdraw(t.Context(), s.id, answer, ""))
	if reply := p.take(s)[0]; !reply.Withdrawn {
		t.Fatalf("the source got %+v", reply)
	}
	db.restore(backup)
	p.want("a hello that has passed it", p.hello(s).Refusal, message.ErrRecall)
	s.goOn(p.recall(s, ""))
	p.hello(s)
	if again := p.pending(s, 2); len(again) != 1 || string(again[0].Body) != "answer" || again[0].Taken {
		t.Errorf("the source gets %+v", again)
	}
}

func TestDownloadsThatARestoreUndoesAreOfferedAgain(t *testing.T) {
	const count = message.MaxRecent + 1
	db := newMemory()
	p, s := start(t, db, roomy), newSource(1)
	p.send(s)
	for i := range count {
		testkit.Must(p.replyFile(s, fmt.Sprint("file ", i), ""))
	}
	backup := db.copy()
	p.take(s)
	db.restore(backup)
	p.want("a hello", p.hello(s).Refusal, message.ErrRecall)
	s.goOn(p.recall(s, ""))
	offered := p.pending(s, count)
	for _, file := range offered {
		p.want("a confirmation", p.show(s, Batch{Download: file.Position, Had: message.Had{Kept: 1}}).Refusal, 0)
	}
	if waiting := slices.DeleteFunc(p.pending(s, count), func(r Reply) bool { return r.Withdrawn }); len(offered) != count || len(waiting) != 0 {
		t.Errorf("%d files were offered, and %d still wait", len(offered), len(waiting))
	}
}

// oldStream returns a source whose stream had a message, a file and a reply before there were marks.
// It also returns the store as it was before each of those.
func (p process) oldStream(db *memory) (s *source, backups []map[string][]byte) {
	s = newSource(1)
	p.send(s)
	for _, step := range []func(){
		func() { p.send(s, []byte("question")) },
		func() {
			s.File = message.Position{Number: p.attach(s, message.AttachmentID{1}, []byte("x")).File, Hash: message.Hash{1}}
		},
		func() {
			testkit.Must(p.Reply(p.t.Context(), Draft{Stream: s.id, Body: []byte("answer")}))
			p.take(s)
		},
	} {
		backups = append(backups, db.copy())
		step()
		p.change(s, (*txn).forgetMarks)
		s.marks = ""
	}
	s.marks = oldMarkAlone
	return s, backups
}

func TestTheOldMarkIsKnownOnlyWithTheLastMessageFileAndReply(t *testing.T) {
	db := newMemory()
	p := start(t, db, roomy)
	s, _ := p.oldStream(db)
	for what, change := range map[string]func(*source){
		"message": func(s *source) { s.saved.Hash[1]++ }, "later message": func(s *source) { s.saved.Number++ },
		"file": func(s *source) { s.File.Hash[1]++ }, "reply": func(s *source) { s.Taken.Hash[15]++ },
		"mark": func(s *source) { s.marks = s.marks.With(message.SetOf(message.Mark{}.Next())) },
	} {
		other := *s
		change(&other)
		p.want("a hello with another "+what, p.hello(&other).Refusal, message.ErrRecall)
		if hasBase := p.recall(&other, oldMarkAlone).HasBase; hasBase != (what == "mark") {
			t.Errorf("with another %s, the old base is known: %v", what, hasBase)
		}
	}
	upload := s.chunks(2, 2)
	for _, batch := range upload { // whose positions are not the stream's
		batch.File = s.File
		p.want("an upload", p.show(new(*s), batch).Refusal, 0)
	}
	p.want("a hello", p.hello(s).Refusal, 0)
}

func TestAnOldStateGetsAMarkThatNoEarlierBackupKnows(t *testing.T) {
	db := newMemory()
	p := start(t, db, roomy)
	s, backups := p.oldStream(db)
	p.want("the first hello", p.hello(s).Refusal, 0)
	for _, backup := range backups[1:] {
		db.restore(backup)
		p.want("a hello", p.hello(s).Refusal, message.ErrRecall)
		db.restore(backup)
		if remains := p.recall(s, oldMarkAlone); remains.Mark.Count == 0 || remains.HasBase {
			t.Errorf("got %+v", remains)
		}
	}
}

func TestAnOldStateGoesOnAfterALossThatItHasBeenToldOf(t *testing.T) {
	db := newMemory()
	p := start(t, db, roomy)
	s, _ := p.oldStream(db)
	s.saved = chained(s.saved, repeated(3, "lost")...)[2].Position
	connect := func(rejoin uint64) Outcome {
		batch := s.batch()
		batch.Rejoin = rejoin
		return p.show(s, batch)
	}
	if connect(3).Checked {
		t.Error("it went on, though the store lacks one more than it was told of")
	}
	p.want("its hello", connect(2).Refusal, 0)
	p.want("its next", connect(0).Refusal, 0)
}

func TestLostMessagesAreCountedOnceAndWithoutAnotherMessage(t *testing.T) {
	for _, kept := range []int{0, 1} {
		db := newMemory()
		p, s := start(t, db, roomy), newSource(1)
		if kept > 0 {
			p.send(s, []byte("kept"))
		}
		backup := db.copy()
		p.send(s, repeated(2, "lost")...)
		db.restore(backup)
		for i, step := range []func(){func() { s.goOn(p.recall(s, "")) }, func() { p.hello(s) }, func() { p.send(s, []byte("next")) }} {
			step()
			if streams := testkit.Must(p.Streams(t.Context(), message.StreamID{}, 1)); kept+i > 0 && streams[0].Lost != 2 {
				t.Errorf("after step %d, the stream is %+v", i, streams[0])
			}
		}
	}
}

func TestEveryBackupSinceTheUpgradeKnowsAnOldStreamsFirstMark(t *testing.T) {
	s := newSource(1)
	db, _ := oldStoreWithFiles(2, s, 1)
	old := &memory{rows: db.copy()}
	p := start(t, db, roomy)
	upgraded := db.copy()
	p.hello(s)
	db.restore(upgraded)
	testkit.Must(p.Reply(t.Context(), Draft{Stream: s.id}))
	p.want("a backup since", p.hello(new(*s)).Refusal, 0)
	p.want("another upgrade", start(t, old, roomy).hello(s).Refusal, message.ErrRecall)
}
