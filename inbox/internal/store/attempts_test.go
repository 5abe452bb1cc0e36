package store

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// withRoomFor returns the limits under which a stream can hold one body of some chunks, but not two.
func withRoomFor(chunks int64) map[message.Code]Limits {
	quota, capacity := roomy, roomy
	quota.Quota, capacity.Capacity = chunks*message.ChunkSize*3/2, chunks*message.ChunkSize*7/4
	return map[message.Code]Limits{message.ErrQuota: quota, message.ErrFull: capacity}
}

// pieces is a source's next message, as one connection would bring it.
func (s *source) pieces(chunks int) (batches []Batch) {
	whole, body := chained(s.saved, make([]byte, chunks*message.ChunkSize))[0], NewBodyID()
	for i := range int64(chunks) {
		piece := Incoming{Position: whole.Position, Body: whole.Body[:message.ChunkSize], Of: body, Offset: i * message.ChunkSize, Size: int64(len(whole.Body))}
		batches = append(batches, Batch{Stream: s.id, After: s.saved, Messages: []Incoming{piece}})
	}
	return batches
}

// chunks is an upload, with one message in each batch.
func (s *source) chunks(id byte, chunks int) (batches []Batch) {
	bodies := append([][]byte{message.Encode(nil, int64(chunks*message.ChunkSize))}, repeated(chunks, strings.Repeat("x", message.ChunkSize))...)
	var last message.Position
	for _, incoming := range chained(last, bodies...) {
		batches, last = append(batches, Batch{Stream: s.id, Attachment: message.AttachmentID{id}, After: last, Messages: []Incoming{incoming}}), incoming.Position
	}
	return batches
}

// offer appends batches up to the first refusal, which it returns.
func (p process) offer(batches ...Batch) message.Code {
	for _, batch := range batches {
		if refusal := testkit.Must(p.Append(p.t.Context(), batch)).Refusal; refusal != 0 {
			return refusal
		}
	}
	return 0
}

func (p process) want(what string, got, want message.Code) {
	p.t.Helper()
	if got != want {
		p.t.Errorf("%s gave %q, want %q", what, got.Name(), want.Name())
	}
}

func (p process) wantNothingHeld(db *memory) {
	p.t.Helper()
	if rows, _ := db.size(tablePiece, tableSpool, tableUpload, tableLeftover); rows != 0 || p.status().Bytes != p.status().Remembered {
		p.t.Errorf("%d rows are left, and the status is %+v", rows, p.status())
	}
}

func TestAMessageTakesTheRoomOfItsEarlierAttempt(t *testing.T) {
	for limit, limits := range withRoomFor(16) {
		db, s := newMemory(), newSource(1)
		p, broken := start(t, db, limits), s.pieces(16)
		p.want("the first half", p.offer(broken[:8]...), 0)
		p.want("the retry", p.offer(s.pieces(16)...), 0)
		s.saved = broken[15].Messages[0].Position
		p.want("a second message", p.offer(s.pieces(16)...), limit)
		p.trimAll()
		p.wantNothingHeld(db)
	}
}

func TestAFileReplyTakesTheRoomOfItsEarlierAttempt(t *testing.T) {
	const size = 16 * message.ChunkSize
	for _, limits := range withRoomFor(16) {
		for _, key := range []string{"key", ""} {
			db, s := newMemory(), newSource(1)
			killed, p := start(t, db, limits), start(t, db, limits)
			p.send(s)
			dying := readerFunc(func([]byte) (int, error) { return 0, errors.Join(io.ErrClosedPipe, killed.Close()) })
			if _, err := killed.ReplyFile(t.Context(), Draft{Stream: s.id, Key: key}, "", size, dying); err == nil {
				t.Fatal("the first attempt succeeded")
			}
			_, err := p.replyFile(s, strings.Repeat("x", size), key)
			if key == "" && errors.Is(err, message.ErrBusy) { // it could be another file, which is still coming
				p.passed.Add(int64(MaxAttemptPause))
				_, err = p.replyFile(s, strings.Repeat("x", size), key)
			}
			if err != nil {
				t.Errorf("under the key %q, the retry gave %v", key, err)
			}
		}
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestUploadsThatBeginTogetherDoNotJam(t *testing.T) {
	for limit, limits := range withRoomFor(16) {
		db, s := newMemory(), newSource(1)
		p := start(t, db, limits)
		var refusals [4]message.Code
		var uploads sync.WaitGroup
		for i := range refusals {
			uploads.Go(func() { refusals[i] = p.offer(s.chunks(byte(i+1), 16)[0]) })
		}
		uploads.Wait()
		admitted := slices.Index(refusals[:], 0)
		for i, refusal := range refusals {
			if i != admitted {
				p.want("a later upload", refusal, message.ErrBusy)
			}
		}
		p.want("the first", p.offer(s.chunks(byte(admitted+1), 16)...), 0)
		p.want("one more", p.offer(s.chunks(9, 16)...), limit)
		p.trimAll()
		p.want("its retry", p.offer(s.chunks(9, 16)...), 0)
		p.trimAll()
		p.wantNothingHeld(db)
	}
}

func TestAnAbandonedUploadGivesWayOnlyIfItsRoomIsNeeded(t *testing.T) {
	for _, limits := range withRoomFor(16) {
		db, s := newMemory(), newSource(1)
		p, abandoned := start(t, db, limits), s.chunks(1, 16)
		p.want("the start", p.offer(abandoned[:13]...), 0)
		p.pass(time.Hour)
		p.want("a small file", p.offer(s.chunks(2, 2)...), 0)
		p.want("going on", p.offer(abandoned[13]), 0)
		p.pass(time.Hour)
		p.want("a large file", p.offer(s.chunks(3, 16)...), 0)
		p.trimAll()
		p.want("beginning again", p.offer(abandoned...), 0)
		p.trimAll()
		p.wantNothingHeld(db)
	}
}

func TestUploadsOfManyStreamsDoNotJamAFullStore(t *testing.T) {
	p := start(t, newMemory(), withRoomFor(16)[message.ErrFull])
	uploads := [][]Batch{newSource(1).chunks(1, 16), newSource(2).chunks(1, 16)}
	for i := range 12 {
		p.want("a chunk of each", p.offer(uploads[0][i], uploads[1][i]), 0)
	}
	held := p.status().Bytes
	if p.pass(maxCrowdedPause); p.status().Bytes != held {
		t.Error("an upload lost its room, though nothing needed it")
	}
	p.want("the rest of one", p.offer(uploads[0]...), message.ErrFull)
	p.pass(0)
	p.want("a file that fits alone", p.offer(uploads[0]...), 0)
}

func TestDeletingAStreamDeletesItsBrokenMessages(t *testing.T) {
	db, s := newMemory(), newSource(1)
	p := start(t, db, roomy)
	p.want("half a message", p.offer(s.pieces(4)[:2]...), 0)
	p.pass(MaxAttemptPause)
	testkit.Must(0, p.DeleteStream(t.Context(), s.id, false))
	p.wantNothingHeld(db)
}

// disk is a database of one process, on a disk of a given size.
type disk struct {
	*memory
	bytes int64
}

func (d disk) Free() (int64, error) {
	_, used := d.size()
	return d.bytes - used, nil
}

func TestAnEmbeddedStoreStartsWithoutSpools(t *testing.T) {
	db := disk{newMemory(), 1 << 30}
	killed := start(t, db, roomy)
	killed.want("half a message", killed.offer(newSource(1).pieces(4)[:2]...), 0)
	testkit.Must(0, killed.Close())
	start(t, db, roomy).wantNothingHeld(db.memory)
}

func TestLargeMessagesUnderWayLeaveTheDisksReserveForChat(t *testing.T) {
	const senders, chunks = 20, 8
	db := disk{newMemory(), 4 << 20}
	p, refusals := start(t, db, roomy), [senders]message.Code{}
	var messages [senders][]Batch
	for i := range messages {
		messages[i] = newSource(i).pieces(chunks)
	}
	for piece := range chunks {
		for i, batches := range messages {
			if refusals[i] == 0 {
				refusals[i] = p.offer(batches[piece])
			}
		}
		if free := testkit.Must(db.Free()); free < db.bytes/(sharedPart+1) {
			t.Fatalf("%d bytes are left", free)
		}
	}
	if saved := len(p.entries()); saved != 6 {
		t.Errorf("%d were saved, where 6 fit", saved)
	}
}

func TestNoTransactionDeletesMuchOfAFile(t *testing.T) {
	const chunks = 3 * eraseBytes / message.ChunkSize
	for name, deleteFiles := range map[string]func(process, *source){
		"deleting many": func(p process, s *source) {
			for i := range 24 {
				p.want("a file", p.offer(s.chunks(byte(i+1), chunks/24)...), 0)
			}
			p.trimAll()
		},
		"a withdrawal": func(p process, s *source) {
			testkit.Must(0, p.withdraw(s, testkit.Must(p.replyFile(s, strings.Repeat("x", chunks*message.ChunkSize), ""))))
		},
		"a download": func(p process, s *source) {
			testkit.Must(p.replyFile(s, strings.Repeat("x", chunks*message.ChunkSize), ""))
			p.trimAll()
			file := p.pending(s, 1)[0]
			p.want("a download", p.offer(Batch{Stream: s.id, Download: file.Position, Had: message.Had{Kept: chunks}}), 0)
			p.pass(0)
		},
	} {
		db, s := newMemory(), newSource(1)
		p := start(t, db, roomy)
		p.send(s)
		db.beforeCommit.Store(new(func(changes kv.Changes) {
			kept := slices.DeleteFunc(slices.Clone(changes.Writes), func(pair kv.Pair) bool { return pair.Key[0] == tablePiece && pair.Value == nil })
			if deleted := len(changes.Writes) - len(kept); deleted > chunks/3 {
				t.Errorf("%s deleted %d pieces at once", name, deleted)
			}
		}))
		deleteFiles(p, s)
		p.wantNothingHeld(db)
	}
}
