package store

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

var histories = flag.Uint64("histories", 36, "how many histories of reading, deleting and restoring to play")

// private is a database of one process's own.
type private struct{ *dumped }

func (private) Shared() bool { return false }

// logReader keeps only a cursor.
type logReader struct {
	after Cursor
	had   map[MessageID]Cursor
	// looked is what it had in a page from 0. If another passes that before it reads on, it may get it again.
	looked map[MessageID]bool
}

func newLogReader() *logReader {
	return &logReader{had: map[MessageID]Cursor{}, looked: map[MessageID]bool{}}
}

// readingModel is an inbox whose messages are read, deleted in every way, and restored.
type readingModel struct {
	process
	t       *testing.T
	random  *rand.Rand
	dbs     []kv.DB
	dumps   []func() func()
	backups [][]func()
	ledger  string
	now     time.Time
	sources []*source
	readers []*logReader // the service is first

	// excused are the messages that the service need not get if it has passed them. A reader that
	// has had one looks just like one that has not. shown are those that were offered in a page.
	excused, shown map[MessageID]bool
	saved          map[MessageID]Cursor
	pagedTo        Cursor
	followed       bool
	unsettled      bool  // a page has left since the last sweep
	late           int64 // how often the service got a message that it had passed
}

func newReadingModel(t *testing.T, seed uint64) *readingModel {
	m := &readingModel{
		t: t, random: rand.New(rand.NewPCG(seed, 7)), ledger: filepath.Join(t.TempDir(), "ledger"), now: time.Now(),
		readers: []*logReader{newLogReader()}, excused: map[MessageID]bool{}, shown: map[MessageID]bool{}, saved: map[MessageID]Cursor{},
	}
	for range 1 + seed%3/2 {
		db := &dumped{memory: newMemory()}
		if m.dbs, m.dumps = append(m.dbs, db), append(m.dumps, db.dump); seed%3 == 0 {
			m.dbs[0] = private{db}
		}
	}
	m.start()
	return m
}

func (m *readingModel) start() {
	m.now = m.now.Add(time.Minute)
	m.process, m.unsettled = startWithLedger(m.t, m.dbs, m.ledger, m.now), false
	m.sources = []*source{sourceIn(0, m.random.IntN(100)), sourceIn(len(m.dbs)-1, 100+m.random.IntN(100))}
	for _, s := range m.sources {
		s.id[1], s.id[2] = byte(m.now.Minute()), byte(m.now.Hour())
	}
}

// held looks at the streams, which is not reading the log.
func (m *readingModel) held() (entries []Entry) {
	for _, stream := range testkit.Must(m.Streams(m.t.Context(), [16]byte{}, 1000)) {
		part := testkit.Must(m.ReadStream(m.t.Context(), stream.ID, 0, 1000))
		if !slices.IsSortedFunc(part, func(a, b Entry) int { return int(a.Number) - int(b.Number) }) {
			m.t.Fatalf("a stream is out of order: %v", part)
		}
		entries = append(entries, part...)
	}
	for _, entry := range entries {
		m.saved[entry.ID] = entry.Cursor
	}
	slices.SortFunc(entries, func(a, b Entry) int { return byCursor(a, b.Cursor) })
	return entries
}

// page reports whether the reader may have more to read. It takes the first part of the page, or none.
func (m *readingModel) page(r *logReader, limit, take int) bool {
	page, err := m.Read(m.t.Context(), r.after, limit)
	held := m.held()
	if lost, ok := errors.AsType[*LostError](err); ok {
		maps.DeleteFunc(r.had, func(_ MessageID, own Cursor) bool { return own > lost.Resume })
		r.after = lost.Resume
		return true
	}
	from := r.after
	for id, own := range m.saved { // the reader may have had them in a look, or have chosen to start here
		m.excused[id] = m.excused[id] || m.pagedTo < own && own <= from
	}
	m.pagedTo, m.followed = max(m.pagedTo, from), m.followed || from != 0
	for i, entry := range testkit.Must(page, err) {
		own := held[slices.IndexFunc(held, func(e Entry) bool { return e.ID == entry.ID })].Cursor
		if entry.Cursor != own && own > from {
			m.t.Fatalf("a reader at %d gets %v out of its place, which is %d", from, entry, own)
		} else if _, had := r.had[entry.ID]; had && (!r.looked[entry.ID] || m.shown[entry.ID]) {
			m.t.Fatalf("a reader at %d gets %v again, and was not told to go back", from, entry)
		}
		if from != 0 || !m.followed || own <= m.pagedTo { // not a mere look
			m.shown[entry.ID], m.excused[entry.ID] = true, m.excused[entry.ID] || entry.Cursor == own
		} else {
			r.looked[entry.ID] = true
		}
		if from != 0 || !m.followed {
			m.pagedTo, m.unsettled = max(m.pagedTo, entry.Cursor), true
		}
		if i < take {
			if r.after, r.had[entry.ID] = entry.Cursor, own; entry.Cursor != own && r == m.readers[0] {
				m.late++
			}
		}
	}
	return len(page) > 0
}

func (m *readingModel) missed(entry Entry) bool {
	_, had := m.readers[0].had[entry.ID]
	return !had && !m.excused[entry.ID]
}

func (m *readingModel) readAll() {
	for m.page(m.readers[0], 3, 3) {
	}
	if held := m.held(); slices.ContainsFunc(held, m.missed) {
		m.t.Fatalf("the service has skipped %v", held[slices.IndexFunc(held, m.missed)])
	}
}

// deleting runs a deletion that no reader has asked for.
func (m *readingModel) deleting(deletion func(Entry) error) {
	before := m.held()
	if len(before) == 0 {
		return
	} else if err := deletion(before[m.random.IntN(len(before))]); !errors.As(err, new(*LostError)) {
		testkit.Must(0, err)
	}
}

func (m *readingModel) trim() {
	before := m.held()
	if err := m.Trim(m.t.Context(), m.readers[0].after); !errors.As(err, new(*LostError)) {
		testkit.Must(0, err)
	}
	after := m.held()
	for _, entry := range before {
		if m.missed(entry) && !slices.ContainsFunc(after, func(e Entry) bool { return e.ID == entry.ID }) {
			m.t.Fatalf("the service's trim has deleted %v unread", entry)
		}
	}
}

func (m *readingModel) step(others bool) {
	ctx := m.t.Context()
	switch step := m.random.IntN(40); {
	case step < 13:
		m.send(m.sources[m.random.IntN(2)], []byte("text"))
	case step < 16:
		m.page(m.readers[0], 1+m.random.IntN(3), m.random.IntN(3))
	case step < 19:
		m.readAll()
	case step < 20:
		m.trim()
	case step < 24:
		m.deleting(func(e Entry) error { return m.Delete(ctx, e.Cursor) })
	case step < 25:
		m.deleting(func(e Entry) error { return m.DeleteStream(ctx, e.Stream, e.Cursor) })
	case step < 26:
		m.deleting(func(e Entry) error { return m.Trim(ctx, e.Cursor) })
	case step < 27:
		m.deleting(func(e Entry) error {
			return deadlines{m.of(e.Stream), m.now, e.Time.UnixMilli() + 1, math.MaxInt64}.sweepLog(ctx)
		})
	case step < 28:
		testkit.Must(m.Sweep(ctx))
		m.unsettled = false
	case step < 31 && others:
		if step == 28 || len(m.readers) == 1 {
			m.readers = append(m.readers, newLogReader())
		}
		m.page(m.readers[1+m.random.IntN(len(m.readers)-1)], 100, 100)
	case step < 31:
	case step < 35:
		var loads []func()
		for _, dump := range m.dumps {
			loads = append(loads, dump())
		}
		m.backups = append(m.backups, loads)
	default:
		m.restart(step%2 == 0, step > 36 && len(m.backups) > 0)
	}
}

func (m *readingModel) restart(killed, restored bool) {
	unsure := killed && m.unsettled // the folder cannot say how far the last pages went
	for _, entry := range m.held() {
		m.excused[entry.ID] = m.excused[entry.ID] || unsure && entry.Cursor > m.pagedTo
	}
	if killed { // it writes nothing more
		m.log.ledger.path, m.log.ledger.unread.path, m.log.ledger.stamped = "", "", false
	}
	testkit.Must(0, m.Close())
	if restored {
		m.backups = m.backups[:1+m.random.IntN(len(m.backups))]
		for _, load := range m.backups[len(m.backups)-1] {
			load()
		}
		for id := range m.shown {
			m.excused[id] = true
		}
	}
	m.start()
}

// No reader gets a message twice or out of its place, and the service gets each that was in no page.
func TestDeletionsAndRestoresMisleadNoReader(t *testing.T) {
	var late atomic.Int64
	t.Cleanup(func() {
		if t.Log(late.Load()); late.Load() == 0 {
			t.Error("no history brought a message back behind the service")
		}
	})
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newReadingModel(t, seed)
			for range 120 {
				m.step(seed%2 == 0)
			}
			m.readAll()
			late.Add(m.late)
		})
	}
}

// The trim takes more than one step, and the files come in more than one page.
func TestWhatIsOfferedGoesByItsNewCursor(t *testing.T) {
	const count = entriesAtOnce + 50
	for kind := range uint64(3) {
		m, ctx := newReadingModel(t, kind), t.Context()
		m.attach(m.sources[1], message.AttachmentID{1}, []byte("minutes"))
		m.send(m.sources[0], repeated(count, "text")...)
		for _, dump := range m.dumps {
			m.backups = [][]func(){append(slices.Concat(m.backups...), dump())}
		}
		m.trimAll()
		m.send(m.sources[0], []byte("later"))
		_, cursor := m.serve(0)
		m.restart(true, true)
		texts, _ := m.serve(cursor)
		lost, _ := errors.AsType[*LostError](m.Trim(ctx, cursor))
		page := testkit.Must(m.Read(ctx, lost.Resume, count))
		for !slices.ContainsFunc(page, func(e Entry) bool { return e.Number == 0 }) {
			page = testkit.Must(m.Read(ctx, page[len(page)-1].Cursor, count))
		}
		offered := page[slices.IndexFunc(page, func(e Entry) bool { return e.Number == 0 })]
		file := testkit.Must(m.Attachment(ctx, offered.Cursor))
		if content := testkit.Must(m.Chunk(ctx, file, 0)); len(texts) != count+1 || string(content) != "minutes" || file.ID != offered.ID {
			t.Errorf("the service got %d messages, and the file %v with %q", len(texts), file, content)
		}
		if testkit.Must(0, m.Delete(ctx, offered.Cursor)); len(m.held()) != count {
			t.Errorf("%d messages are left", len(m.held()))
		}
	}
}

// hiding plays a history in which the service passes some messages that are deleted unread, and a restore brings them back.
// pass returns the service's cursor, given the one that it had before them.
func hiding(t *testing.T, kind uint64, count int, pass func(*readingModel, Cursor) Cursor) (_ *readingModel, stream message.StreamID, _ Cursor) {
	m := newReadingModel(t, kind)
	m.send(m.sources[0], []byte("first"))
	_, cursor := m.serve(0)
	testkit.Must(0, m.Trim(t.Context(), cursor))
	m.send(m.sources[0], repeated(count, "hidden")...)
	hidden := testkit.Must(m.ReadStream(t.Context(), m.sources[0].id, 0, count))
	m.send(m.sources[0], []byte("last"))
	for _, dump := range m.dumps {
		m.backups = [][]func(){append(slices.Concat(m.backups...), dump())}
	}
	testkit.Must(0, m.DeleteStream(t.Context(), hidden[0].Stream, hidden[count-1].Cursor))
	cursor = pass(m, cursor)
	m.restart(false, true)
	return m, hidden[0].Stream, cursor
}

func readOn(m *readingModel, after Cursor) Cursor {
	_, cursor := m.serve(after)
	return cursor
}

func TestDeletingAStreamSparesWhatIsStillOffered(t *testing.T) {
	const count = deleteStep + 1
	for kind := range uint64(3) {
		m, stream, cursor := hiding(t, kind, count, readOn)
		testkit.Must(0, m.DeleteStream(t.Context(), stream, cursor))
		page := testkit.Must(m.Read(t.Context(), cursor, 2))
		if len(page) != 2 {
			t.Fatalf("the service got %v", page)
		}
		testkit.Must(0, m.DeleteStream(t.Context(), stream, page[0].Cursor))
		if texts, _ := m.serve(page[0].Cursor); len(texts) != count-1 {
			t.Errorf("the service got %d more", len(texts))
		}
		testkit.Must(0, m.DeleteStream(t.Context(), stream, cursor)) // the reader may have been another
		if texts, _ := m.serve(page[0].Cursor); len(texts) != count-1 {
			t.Errorf("after a repeated deletion, the service got %d more", len(texts))
		}
		listed := testkit.Must(m.ReadStream(t.Context(), stream, 0, count))
		testkit.Must(m.ReadStream(t.Context(), stream, listed[len(listed)-1].Cursor, count))
		if testkit.Must(0, m.DeleteStream(t.Context(), stream, cursor)); len(m.held()) > 0 {
			t.Errorf("%d messages are left after the service has had them", len(m.held()))
		}
	}
}

func TestStartingFrom0OrTheHeadForgetsNoUnreadDeletion(t *testing.T) {
	for kind := range uint64(3) {
		for name, pass := range map[string]func(*readingModel, Cursor) Cursor{
			"from 0": func(m *readingModel, _ Cursor) Cursor {
				cursor := testkit.Must(m.Read(t.Context(), 0, 1))[0].Cursor
				testkit.Must(0, m.Trim(t.Context(), cursor))
				return readOn(m, cursor)
			},
			"from the head": func(m *readingModel, cursor Cursor) Cursor {
				readOn(m, testkit.Must(m.Status(t.Context())).Head)
				return readOn(m, cursor)
			},
		} {
			m, _, cursor := hiding(t, kind, 1, pass)
			if texts, _ := m.serve(cursor); !slices.Equal(texts, []string{"hidden"}) {
				t.Errorf("after a read %s, the service got %q", name, texts)
			}
		}
	}
}

// A Bookmark skips the cursors that it has passed.
func TestAReaderThatIsSentBackGetsWhatItPassedUnderANewCursor(t *testing.T) {
	for kind := range uint64(3) {
		m, _, cursor := hiding(t, kind, 3, readOn)
		_, err := m.Read(t.Context(), maxCursor/4, 1)
		lost, _ := errors.AsType[*LostError](err)
		var got []string
		for page := testkit.Must(m.Read(t.Context(), lost.Resume, 1)); len(page) > 0; page = testkit.Must(m.Read(t.Context(), page[0].Cursor, 1)) {
			if string(page[0].Body) == "hidden" {
				got = append(got, fmt.Sprint(page[0].Cursor > cursor))
			}
		}
		if !slices.Equal(got, []string{"true", "true", "true"}) {
			t.Errorf("whether their cursors were new: %v", got)
		}
	}
}

func TestWhatAnotherProcessMayHaveGivenIsNotOffered(t *testing.T) {
	m, others := newReadingModel(t, 1), 1
	m.log.ledger.unread.others = func() int { return others }
	other := startWithLedger(t, m.dbs, m.ledger+"2", m.now)
	m.send(m.sources[0], repeated(3, "text")...)
	testkit.Must(m.Sweep(t.Context()))
	_, cursor := other.serve(0)
	testkit.Must(0, other.Close())
	others, m.backups = 0, [][]func(){{m.dumps[0]()}}
	testkit.Must(m.Sweep(t.Context()))
	testkit.Must(0, m.Delete(t.Context(), m.held()[1].Cursor))
	m.serve(0)
	m.restart(false, true)
	if texts, _ := m.serve(cursor); len(texts) > 0 {
		t.Errorf("the service got %q again", texts)
	}
}
