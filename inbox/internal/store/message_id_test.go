package store

import (
	"slices"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func (p process) ids() (ids []MessageID) {
	for _, entry := range p.entries() {
		ids = append(ids, entry.ID)
	}
	return ids
}

func TestAMessageHasTheSameIDInEveryStoreAndNoOtherHasIt(t *testing.T) {
	fill := func() []MessageID {
		p := start(t, newMemory(), roomy)
		for _, s := range []*source{newSource(1), newSource(2)} {
			p.send(s, repeated(2, "yes")...)
			p.attach(s, message.AttachmentID{1}, []byte("yes"))
			p.attach(s, message.AttachmentID{2}, []byte("yes"))
			large := s.batch(make([]byte, message.ChunkSize))
			large.Messages[0].Of, large.Messages[0].Size = NewBodyID(), message.ChunkSize
			testkit.Must(p.Append(t.Context(), large))
		}
		return p.ids()
	}
	first, distinct := fill(), map[MessageID]bool{}
	for _, id := range first {
		distinct[id] = true
	}
	if again := fill(); len(distinct) != 10 || !slices.Equal(first, again) {
		t.Fatalf("the IDs were %v, and then %v", first, again)
	}
}

func TestEntriesOfFormat3GoByTheirPlaces(t *testing.T) {
	db := newMemory()
	p := start(t, db, roomy)
	p.send(newSource(1), repeated(2, "yes")...)
	testkit.Must(0, p.Close())
	db.changeHeader(func(h *header) { h.Version = 3 })
	for k, value := range db.rows {
		if k[0] == tableLog {
			entry := testkit.Must(decode[entryRecord](value))
			entry.ID = MessageID{}
			db.rows[k] = encode(&entry)
		}
	}
	p = start(t, db, roomy)
	entries := p.entries()
	if len(entries) != 2 || string(entries[0].Body) != "yes" || entries[0].ID == entries[1].ID {
		t.Fatalf("got %+v", entries)
	}
	if version := db.copy()[string(in(tableHeader))][0]; version != formatVersion {
		t.Fatalf("the store has format %d, so an older process would go on using it", version)
	}
}

func TestANamedMessageKeepsItsIDUnderAnyNumber(t *testing.T) {
	p, s, other := start(t, newMemory(), roomy), newSource(1), newSource(2)
	send := func(s *source, name byte, inPieces bool) {
		batch := s.batch(make([]byte, message.ChunkSize))
		if batch.Messages[0].Name = [16]byte{name}; inPieces {
			batch.Messages[0].Of, batch.Messages[0].Size = NewBodyID(), message.ChunkSize
		}
		s.saved = p.show(s, batch).Saved
	}
	send(s, 1, false)
	first := p.ids()[0]
	p, s = start(t, newMemory(), roomy), newSource(1)
	send(s, 2, false)
	send(s, 1, true)
	send(other, 1, false)
	if ids := p.ids(); ids[1] != first || ids[0] == first || ids[2] == first {
		t.Errorf("the ID was %v, and those of another store are %v", first, ids)
	}
}
