package store

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// oldStoreWithFiles returns a store of format 1 or 2, in which a stream has finished some files,
// which it returns in their order, and has had as many removed.
func oldStoreWithFiles(format uint8, s *source, count int) (_ *memory, files []message.AttachmentID) {
	db, expiry := newMemory(), message.DayOf(SystemClocks().Now())+100
	put := func(k key, record any) { db.rows[string(k)] = message.Encode(nil, record) }
	for i := range int64(count) {
		files = append(files, randomID())
		if format == 1 {
			put(in('D').id(s.id).id(files[i]), uploadRecordV1{Active: 1000 + i})
			put(in('D').id(s.id).id(randomID()), uploadRecordV1{Size: 1, Removed: true})
		} else {
			put(in('O').id(s.id).id(files[i]), uploadRecordV2{Number: uint64(i + 1)})
			put(in('O').id(s.id).id(randomID()), uploadRecordV2{Size: 1, Removed: true})
		}
	}
	if put(in(tableHeader), headerV2{Version: format}); format == 1 {
		put(in('C').id(s.id), streamRecordV1{Expiry: expiry})
	} else {
		put(in('N').id(s.id), streamRecordV2{Expiry: expiry, LastFile: message.Position{Number: uint64(count), Hash: message.Hash(files[count-1])}})
	}
	return db, files
}

func TestAnUpgradeKeepsAStreamsLastFilesForAsLongAsTheyAreItsLast(t *testing.T) {
	for _, format := range []uint8{1, 2} {
		s := newSource(1)
		db, files := oldStoreWithFiles(format, s, remembered+300)
		p := start(t, db, roomy)
		for range 2 {
			for i, id := range slices.Backward(files) {
				if i < len(files)-remembered {
					break
				} else if place := testkit.Must(p.Append(t.Context(), Batch{Stream: s.id, Attachment: id})).File; place != uint64(i+1) {
					t.Fatalf("from format %d, file %d of %d has the place %d", format, i+1, len(files), place)
				}
			}
			for range 100 {
				files = append(files, randomID())
				p.attach(s, files[len(files)-1], []byte("x"))
			}
		}
		p.trimAll()
		p.pass(2 * message.Lifetime)
		if rows, _ := db.size(tableClosed, tableSpared, tableFinishedV1); rows != 0 || p.status().Bytes != rowCost {
			t.Errorf("from format %d, %d rows are left, and the status is %+v", format, rows, p.status())
		}
	}
}

// An earlier release dropped the record of a stream's last file once enough later uploads had been removed.
func TestTheLastFileIsHeldEvenWithoutItsRecord(t *testing.T) {
	s := newSource(1)
	db, files := oldStoreWithFiles(2, s, 2)
	delete(db.rows, string(in('O').id(s.id).id(files[1])))
	last := message.Position{Number: 2, Hash: message.Hash(files[1])}
	hello := Batch{Stream: s.id, First: true, Shown: oldMarkAlone, Had: message.Had{File: last}}
	if refusal := testkit.Must(start(t, db, roomy).Append(t.Context(), hello)).Refusal; refusal != 0 {
		t.Errorf("the hello was refused: %v", refusal)
	}
}

// outliveFirstKeyAndFile has a stream use, and the service delete, more keys and files than its
// trails hold. The first file is attachment 1, and the first key is "0".
func (p process) outliveFirstKeyAndFile(s *source) {
	p.attach(s, message.AttachmentID{1}, []byte("x"))
	drafts := make([]Draft, rememberedKeys+2*trailPage)
	for i := range drafts {
		drafts[i] = Draft{Stream: s.id, Key: fmt.Sprint(i)}
	}
	for range remembered + 2*trailPage {
		p.attach(s, randomID(), []byte("x"))
	}
	p.ReplyAll(p.t.Context(), drafts)
	p.take(s)
	p.trimAll()
}

// laggingStandby takes over, silently, with none of an upgrade's steps but the first.
type laggingStandby struct {
	*memory
	commits, promotedAt int
	received            map[string][]byte
}

func (l *laggingStandby) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	if l.commits++; l.commits == 2 {
		l.received = l.copy()
	} else if l.commits == l.promotedAt {
		l.rows = l.received
	}
	return l.memory.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		tx.Interrupted = l.commits == l.promotedAt
		return change(tx)
	})
}

func TestAnUpgradeThatMeetsAPromotionSkipsNoRow(t *testing.T) {
	for promotedAt := 3; promotedAt <= 4; promotedAt++ {
		db, _ := oldStoreWithFiles(2, newSource(1), 2*deleteStep)
		start(t, &laggingStandby{memory: db, promotedAt: promotedAt}, roomy).Close()
		if rows, _ := db.size('N', 'O'); rows != 0 {
			t.Errorf("after a promotion at step %d, %d old rows are left", promotedAt, rows)
		}
	}
}
