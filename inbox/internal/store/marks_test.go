package store

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// hello opens a connection for a source's messages and replies.
func (p process) hello(s *source) Outcome {
	batch := s.batch()
	batch.First = true
	return p.show(s, batch)
}

// change runs a transaction of the service's on a stream.
func (p process) change(s *source, apply func(*txn, *stream)) {
	testkit.Must(0, p.shardOf(s.id).update(p.t.Context(), s.id, operation{}, func(t *txn, stream *stream) error {
		if stream.exists() {
			apply(t, stream)
		}
		return nil
	}))
}

// addMarks does to a stream's marks what as many replies would, each in a commit of its own.
func (p process) addMarks(s *source, count int) {
	p.change(s, func(t *txn, stream *stream) {
		for range count {
			stream.Marks.fresh = false
			t.mark(stream)
		}
	})
}

// countedReads is a database that counts the reads of pages of marks, and can be full.
type countedReads struct {
	*memory
	pageReads atomic.Int64
	full      atomic.Bool
}

func (w *countedReads) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	if keys[0][0] == tableMark {
		w.pageReads.Add(1)
	}
	return w.memory.Get(ctx, keys...)
}

func (w *countedReads) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	return w.memory.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		tx.Reader = w
		changes, err := change(tx)
		if len(changes.Writes) > 0 && w.full.Load() {
			return kv.Changes{}, kv.ErrFull
		}
		return changes, err
	})
}

func TestOnlyWhatASourceReliesOnMakesAMark(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	first, upload, large := *s, s.chunks(1, 2), newSource(1).pieces(2)
	for _, step := range []struct {
		what  string
		batch Batch
		marks uint64
	}{
		{"a hello", Batch{First: true}, 0},
		{"a piece of a message", large[0], 0},
		{"its last piece", large[1], 1},
		{"a repeat of it", first.batch(make([]byte, 2*message.ChunkSize)), 1},
		{"three messages", Batch{After: large[1].Messages[0].Position, Messages: chained(large[1].Messages[0].Position, repeated(3, "hi")...)}, 2},
		{"a file's name", upload[0], 2},
		{"its first chunk", upload[1], 2},
		{"its last", upload[2], 3},
		{"a repeat of that", upload[2], 3},
	} {
		if outcome := p.show(s, step.batch); outcome.Refusal != 0 || !outcome.Checked || outcome.Mark.Count != step.marks {
			t.Fatalf("%s gave %+v, want mark %d", step.what, outcome, step.marks)
		}
	}
}

func TestASmallMessageSeldomWritesOrReadsARowForItsMark(t *testing.T) {
	db := &countedReads{memory: newMemory()}
	p, s := start(t, db, roomy), newSource(1)
	p.send(s, []byte("first"))
	var pages atomic.Int64
	db.beforeCommit.Store(new(func(changes kv.Changes) {
		if slices.ContainsFunc(changes.Writes, func(pair kv.Pair) bool { return pair.Key[0] == tableMark }) {
			pages.Add(1)
		}
	}))
	db.pageReads.Store(0)
	for range 3 * markPage {
		p.send(s, []byte("question"))
		p.addMarks(s, 2) // which the source has yet to hear of
	}
	if pages.Load() != 3*3 || db.pageReads.Load() > pages.Load() {
		t.Errorf("%d marks took %d rows and %d reads", 3*3*markPage, pages.Load(), db.pageReads.Load())
	}
}

func TestAStreamKnowsItsLastMarksAndThoseOfItsLastHello(t *testing.T) {
	db := newMemory()
	p, s := start(t, db, roomy), newSource(1)
	var states []source
	for i := range 3 * markPage {
		if p.send(s, []byte("hello")); i == 5 {
			p.hello(s)
		}
		states = append(states, *s)
	}
	p.addMarks(s, marksKept-markPage-1)
	p.send(s, []byte("last"))
	p.show(newSource(1), Batch{First: true, Attachment: randomID()}) // a hello with only the zero mark
	for i, state := range states {
		if known := p.send(&state).Checked; known != (i == 5 || i >= 2*markPage) {
			t.Errorf("mark %d of %d is known: %v", i+1, marksKept+2*markPage, known)
		}
	}
	if rows, _ := db.size(tableMark); rows >= marksKept/markPage {
		t.Errorf("%d pages are left", rows)
	}
}

func TestRepliesDoNotAgeASourcesMark(t *testing.T) {
	for name, connect := range map[string]func(process, *source) Outcome{
		"an absent source": process.hello, "an open connection": func(p process, s *source) Outcome { return p.send(s) },
	} {
		db := newMemory()
		p, s := start(t, db, roomy), newSource(1)
		p.send(s, []byte("question"))
		p.addMarks(s, 2*marksKept)
		for range 6 {
			if outcome := connect(p, new(*s)); !outcome.Checked { // and the answer is lost
				t.Fatalf("%s got %v", name, outcome.Refusal)
			}
			p.send(new(*s), []byte("again"))
		}
		if rows, _ := db.size(tableMark); rows > marksKept/markPage {
			t.Errorf("%s left %d pages", name, rows)
		}
	}
}

func TestMarksAreBoundedCountedAndForgottenWithTheirStream(t *testing.T) {
	db := newMemory()
	p, s := start(t, db, roomy), newSource(1)
	repeat := func() { // which saves nothing after the first time
		s.saved = message.Position{}
		p.send(s, []byte("once"))
	}
	repeat()
	p.trimAll()
	before := p.status().Remembered
	for range 2 * maxSpared { // each time it shows a mark that is about to go, and never says hello
		p.addMarks(s, 1)
		p.send(s)
		p.addMarks(s, marksKept+markPage)
		for range 1 + marksKept/markPage/maxDroppedPages {
			repeat()
		}
	}
	_, size := db.size(tableMark)
	if counted := p.status().Remembered - before; counted < size || counted > (marksKept+markPage)*markCost+maxSpared*message.MarkSize {
		t.Errorf("the pages have %d bytes, and %d are counted", size, counted)
	}
	p.pass(2 * message.Lifetime)
	if rows, _ := db.size(tableMark); rows != 0 || p.status().Bytes != rowCost {
		t.Errorf("%d pages are left, and the status is %+v", rows, p.status())
	}
}

func TestASourceConnectsAndLearnsOfALossWhileTheDatabaseIsFull(t *testing.T) {
	db := &countedReads{memory: newMemory()}
	p, s := start(t, db, roomy), newSource(1)
	p.send(s, []byte("question"))
	db.full.Store(true)
	p.want("a hello", p.hello(s).Refusal, 0)
	p.want("a message", p.send(s, []byte("more")).Refusal, message.ErrFull)
	s.marks = message.SetOf(message.Mark{}.Next())
	p.recall(s, "")
}

func TestEveryKindOfBatchIsCheckedAndAnUnknownMarkChangesNothing(t *testing.T) {
	db := newMemory()
	p, s := start(t, db, roomy), newSource(1)
	empty := db.copy()
	p.send(s, []byte("first"))
	known, early := s.marks, db.copy()
	p.send(s, []byte("second"))
	db.restore(early)
	p.attach(newSource(1), randomID(), []byte("which takes the lost mark's count"))
	for _, backup := range []map[string][]byte{db.copy(), early, empty} {
		db.restore(backup)
		backup = db.copy()
		for _, shown := range []message.MarkSet{s.marks, s.marks.With(known), known.With(message.SetOf(message.Mark{Random: [8]byte{9}}))} {
			for what, batch := range map[string]Batch{
				"a hello": {First: true}, "a message": s.batch([]byte("third")), "progress": {},
				"an upload": uploadOf(randomID(), []byte("x")), "a download": {Download: message.Position{Number: 1}},
			} {
				if outcome := p.show(&source{id: s.id, marks: shown}, batch); outcome.Refusal != message.ErrRecall || outcome.Checked {
					t.Errorf("%s gave %+v", what, outcome)
				}
			}
		}
		if !maps.EqualFunc(db.copy(), backup, bytes.Equal) {
			t.Error("the store has changed")
		}
	}
}

func TestASourceThatOnlyLooksNeedNotStoreItsState(t *testing.T) {
	for _, keeps := range []bool{false, true} {
		p, s := start(t, newMemory(), roomy), newSource(1)
		p.send(s, []byte("question"))
		if keeps { // its next hello then moves on
			testkit.Must(p.Reply(t.Context(), Draft{Stream: s.id}))
			p.hello(s)
			s.Taken.Number, s.Kept = 1, 1
		}
		stored := *s
		if !keeps { // its open connection goes past the stored mark, which no hello shows
			p.addMarks(s, 1)
			p.send(s)
		}
		p.addMarks(s, marksKept+markPage)
		for range 3 {
			p.hello(s)
		}
		p.want("the stored state", p.hello(&stored).Refusal, 0)
	}
}

// A process that hangs can hold a dead connection's batch for any time.
func TestAStaleRepeatDoesNotAgeASourcesMark(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	p.send(s, []byte("first"))
	dead := *s
	p.hello(s)
	p.send(s, []byte("second"))
	p.addMarks(s, marksKept+markPage)
	p.send(&dead, []byte("second"))
	p.want("its next hello", p.hello(s).Refusal, 0)
}
