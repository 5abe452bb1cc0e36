package store

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// attachAsOld saves a file of one byte as an earlier release did. Format 3 gave it no ID.
func (p process) attachAsOld(s *source, content byte, withID bool) {
	p.attach(s, message.AttachmentID{content}, []byte{content})
	p.makeOld(s, content, withID)
}

// makeOld takes the links out of the file of the upload whose ID starts with a byte.
func (p process) makeOld(s *source, content byte, withID bool) {
	testkit.Must(0, p.shardOf(s.id).update(p.t.Context(), s.id, operation{}, func(t *txn, s *stream) error {
		k := closedKey(s.alias, message.AttachmentID{content})
		closed, _ := load[closedRecord](t, k)
		entry, _ := load[entryRecord](t, logKey(closed.Held))
		if entry.Upload = (message.AttachmentID{}); !withID {
			entry.ID = MessageID{}
		}
		t.save(logKey(closed.Held), &entry)
		t.save(k, &closedRecord{Number: closed.Number, Hash: closed.Hash})
		return nil
	}))
}

func TestOnlyTheOldFilesThatMayBeDamagedAreTakenAgain(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		withID        bool
		deleted, want string
	}{{true, "", "c"}, {true, "a", "c"}, {true, "ac", "c"}, {false, "", "c"}, {false, "c", "c"}, {false, "a", "c"}, {false, "e", "c"}} {
		db, s := newMemory(), newSource(0)
		p := start(t, db, roomy)
		for _, content := range []byte("abcde") {
			p.attachAsOld(s, content, c.withID)
		}
		before, rows := p.entries(), db.copy()
		delete(rows, string(pieceKey(before[2].parts, 0)))
		db.restore(rows)
		for _, content := range c.deleted {
			_, _ = p.Chunk(t.Context(), before[content-'a'], 0) // which fails for one
			testkit.Must(0, p.Delete(t.Context(), before[content-'a'].Ref()))
		}
		s.marks = "" // as once it has been told of any loss
		for _, content := range []byte("abcdeabcde") {
			if outcome := p.attach(s, message.AttachmentID{content}, []byte{content}); outcome.File != uint64(content-'a'+1) {
				t.Errorf("%+v: file %c gave %d and %v", c, content, outcome.File, outcome.Refusal)
			}
		}
		var again []byte
		for _, entry := range p.entries() {
			if entry.Place > before[4].Place {
				again = append(again, testkit.Must(p.Chunk(t.Context(), entry, 0))...)
				if !strings.Contains(c.deleted, "c") && entry.ID != before[2].ID {
					t.Errorf("%+v: the repeat has another ID than the damaged file", c)
				}
			}
		}
		if slices.Sort(again); string(again) != c.want {
			t.Errorf("%+v: %q were taken again", c, again)
		}
	}
}

// The middle file is damaged, and its neighbours have been read and deleted. So any of the three uploads may have made it.
func TestADamagedOldFileIsToldFromItsDeletedNeighbours(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		neighbour string
		deleted   bool // the damaged file is, too
		repeated  int
	}{{"longer", false, 0}, {"longer", true, 0}, {"alike", false, 2}, {"alike", true, 2}} {
		db, s := newMemory(), newSource(0)
		p := start(t, db, roomy)
		files := [][]byte{[]byte(c.neighbour), []byte("minut"), []byte(strings.ToUpper(c.neighbour))}
		for i, content := range files {
			p.attach(s, message.AttachmentID{byte(i + 1)}, content)
			p.makeOld(s, byte(i+1), false)
		}
		before, rows := p.entries(), db.copy()
		delete(rows, string(pieceKey(before[1].parts, 0)))
		db.restore(rows)
		testkit.Must(0, errors.Join(p.Delete(t.Context(), before[0].Ref()), p.Delete(t.Context(), before[2].Ref())))
		if _, _ = p.Chunk(t.Context(), before[1], 0); c.deleted {
			testkit.Must(0, p.Delete(t.Context(), before[1].Ref()))
		}
		s.marks = ""
		for i, content := range files {
			if outcome := p.attach(s, message.AttachmentID{byte(i + 1)}, content); outcome.File != uint64(i+1) {
				t.Errorf("%+v: file %d gave %d and %v", c, i+1, outcome.File, outcome.Refusal)
			}
		}
		held := map[MessageID]string{}
		for _, entry := range p.entries() {
			held[entry.ID] = string(testkit.Must(p.Chunk(t.Context(), entry, 0)))
		}
		// Nothing tells the files apart if they have one name and size, and no piece can be read. Then none may be lost.
		if len(held) != 1+c.repeated || !slices.Contains(slices.Collect(maps.Values(held)), "minut") || c.repeated == 0 && !c.deleted && held[before[1].ID] != "minut" {
			t.Errorf("%+v: the store has %q", c, held)
		}
	}
}

// badRow is a database that cannot read one row.
type badRow struct {
	kv.DB
	key atomic.Pointer[key]
}

func (d *badRow) Get(ctx context.Context, keys ...key) ([][]byte, error) {
	if bad := d.key.Load(); bad != nil && slices.ContainsFunc(keys, func(k key) bool { return bytes.Equal(k, *bad) }) {
		return nil, kv.ErrDamaged
	}
	return d.DB.Get(ctx, keys...)
}

func TestAMessageInADamagedTableIsNotCalledSavedAgain(t *testing.T) {
	t.Parallel()
	db, s := &badRow{DB: newMemory()}, newSource(0)
	p, all := start(t, db, roomy), s.batch(repeated(50, "text")...)
	p.show(s, all)
	db.key.Store(new(logKey(p.entries()[20].Place)))
	for i := 1; i < len(all.Messages); i++ {
		_, err := p.Append(t.Context(), Batch{Stream: s.id, After: all.Messages[i-1].Position, Messages: all.Messages[i : i+1]})
		if errors.Is(err, kv.ErrDamaged) != (i == 20) {
			t.Errorf("repeating message %d gave %v", i+1, err)
		}
	}
}

// A service reads a message as soon as it can, which may be long before the repeat's last piece.
func TestDeletingAMessageThatARepeatHasMendedIsNoLoss(t *testing.T) {
	t.Parallel()
	for _, mends := range []bool{false, true} {
		db, s := newMemory(), newSource(0)
		p, pieces := start(t, db, roomy), s.pieces(4)
		p.want("the first copy", p.offer(pieces...), 0)
		entry, rows := p.entries()[0], db.copy()
		delete(rows, string(pieceKey(entry.parts, 0)))
		delete(rows, string(pieceKey(entry.parts, 1)))
		db.restore(rows)
		testkit.Must(0, p.shardOf(s.id).spoil(t.Context(), entry))
		p.hello(s)
		repeat, want := s.pieces(4), message.ErrRecall
		if p.want("one piece", p.offer(repeat[0]), 0); mends {
			p.want("another", p.offer(repeat[1]), 0)
			testkit.Must(0, p.shardOf(s.id).spoil(t.Context(), entry)) // for a read that failed just before
			want = 0
		}
		testkit.Must(0, p.Delete(t.Context(), entry.Ref()))
		p.want("the next hello", p.hello(s).Refusal, want)
	}
}

// One replica could not read the text, and the next leader can.
func TestDeletingWhatWasReadAfterAllIsNoLoss(t *testing.T) {
	t.Parallel()
	db, s := newMemory(), newSource(0)
	p := start(t, db, roomy)
	p.want("the first copy", p.offer(s.pieces(4)...), 0)
	entry, sound, damaged := p.entries()[0], db.copy(), db.copy()
	piece := string(pieceKey(entry.parts, 0))
	delete(damaged, piece)
	db.restore(damaged)
	testkit.Must(0, p.shardOf(s.id).spoil(t.Context(), entry))
	other := db.copy()
	other[piece] = sound[piece]
	db.restore(other)
	p.hello(s)
	testkit.Must(0, p.Delete(t.Context(), p.entries()[0].Ref()))
	p.want("the next hello", p.hello(s).Refusal, 0)
}
