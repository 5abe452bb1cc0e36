package store

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func (p process) ids() (ids []MessageID) {
	for _, entry := range testkit.Must(p.Read(p.t.Context(), 0, 100)) {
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

func TestEntriesOfFormat3GoByTheirCursors(t *testing.T) {
	db := newMemory()
	p := start(t, db, roomy)
	p.send(newSource(1), repeated(2, "yes")...)
	testkit.Must(0, p.Close())
	for k, value := range db.rows {
		switch k[0] {
		case tableHeader:
			value[0] = 3
		case tableLog:
			entry := testkit.Must(decode[entryRecord](value))
			entry.ID = MessageID{}
			db.rows[k] = encode(&entry)
		}
	}
	p = start(t, db, roomy)
	entries := testkit.Must(p.Read(t.Context(), 0, 100))
	if len(entries) != 2 || string(entries[0].Body) != "yes" || entries[0].ID == entries[1].ID {
		t.Fatalf("got %+v", entries)
	}
	if version := db.copy()[string(in(tableHeader))][0]; version != formatVersion {
		t.Fatalf("the store has format %d, so an older process would go on using it", version)
	}
}

// The third text takes a lost one's place, and is another message.
func TestAnOldTextKeepsItsIDWhenARestoreLosesIt(t *testing.T) {
	ledger, upgraded := filepath.Join(t.TempDir(), "ledger"), newMemory()
	p := startWithLedger(t, []kv.DB{upgraded}, ledger, time.Now())
	p.send(newSource(1), repeated(20, "pay")...)
	for k, value := range upgraded.copy() {
		if k[0] == tableLog {
			entry := testkit.Must(decode[entryRecord](value))
			entry.ID = MessageID{} // as an earlier release saved it
			upgraded.rows[k] = encode(&entry)
		}
	}
	other := startWithLedger(t, memories(1), ledger, time.Now().Add(time.Hour))
	first := p.ids()
	p.trimAll()
	testkit.Must(0, p.Close())
	p = other // it began before the pairs were written
	p.send(newSource(1), []byte("pay"), []byte("pay"), []byte("other"), []byte("pay"))
	again := p.ids()
	if !slices.Equal(again[:2], first[:2]) || slices.Contains(first, again[2]) || slices.Contains(first, again[3]) {
		t.Errorf("the IDs were %v, and then %v", first, again)
	}
	if inStream := testkit.Must(p.ReadStream(t.Context(), newSource(1).id, 0, 1))[0].ID; inStream != first[0] {
		t.Errorf("its stream shows the ID %v, and not %v", inStream, first[0])
	}
}
