package store

import (
	"cmp"
	"math"

	"lanternpost/internal/message"
)

// attachmentCost is what has been charged once size bytes of content are in.
func attachmentCost(size int64, name []byte) int64 {
	return 8 + int64(len(name)) + size + (1+message.Chunks(size))*entryCost
}

// held is what an upload has been charged, and owed what it still will be.
func (r uploadRecord) held() int64 { return attachmentCost(r.Received, r.Name) }
func (r uploadRecord) owed() int64 { return attachmentCost(r.Size, r.Name) - r.held() }

func (t *txn) chunks(upload *uploadRecord) openTrail {
	return openTrail{trail: &upload.Chunks, trailKind: chunkTrail, t: t, owner: upload.Body}
}

// holdsFile reports whether the store knows of an attachment that a source has finished, or has
// so many later ones that it may have forgotten it.
func (t *txn) holdsFile(s *stream, file message.Position) bool {
	if file.Number == 0 || file == s.LastFile {
		return true
	}
	closed, found := load[closedRecord](t, closedKey(s.alias, file.Hash))
	return closed.Number == file.Number || !found && !s.isRecentFile(file.Number)
}

// isStale reports whether an upload's hello is so old that its file may have been saved by another
// connection, and forgotten. Half of what is remembered is left for a file that was saved before that hello.
func (s *stream) isStale(batch Batch) bool {
	return s.LastFile.Number >= remembered && batch.Age.Reached <= s.LastFile.Number-remembered/2
}

// freeUpload lets one that was removed, or has another start, begin again under its ID. The file then has the same ID as if nothing had happened.
func (t *txn) freeUpload(s *stream, id message.AttachmentID) {
	if upload, begun := load[uploadRecord](t, uploadKey(s.alias, id)); begun {
		t.evict(s, id, &upload)
	} else if closed, _ := load[closedRecord](t, closedKey(s.alias, id)); closed.Removed {
		t.delete(closedKey(s.alias, id))
		t.remember(-rowCost)
	}
}

func (t *txn) appendChunks(s *stream, batch Batch) Outcome {
	if batch.Name == batch.Attachment && len(batch.Messages) == 0 {
		t.freeUpload(s, batch.Attachment)
	}
	upload, begun := load[uploadRecord](t, uploadKey(s.alias, batch.Attachment))
	if batch.Name != (message.AttachmentID{}) {
		if closed, _ := t.endedUpload(s, batch.Name); closed.Hash == message.Hash(batch.Name) && !closed.Spoilt {
			if begun { // another sealing has overtaken it
				t.evict(s, batch.Attachment, &upload)
			}
			return t.repeatedUpload(s, batch.Name, closed, batch)
		}
	}
	if !begun {
		if closed, ended := t.endedUpload(s, batch.Attachment); ended && !closed.Spoilt {
			return t.repeatedUpload(s, batch.Attachment, closed, batch)
		} else if closed.Spoilt { // it was saved without a name, and is mended so
			batch.Name = message.AttachmentID{}
		}
		upload.Body = NewBodyID()
	}
	chunks := t.chunks(&upload)
	if !chunks.holds(batch.After) { // its start has given way or gone back, which loses no file, and it can begin again
		return Outcome{Saved: batch.After, Refusal: message.ErrLost}
	}
	if !begun && len(batch.Messages) > 0 && s.isStale(batch) {
		return Outcome{Welcome: message.Welcome{Held: s.LastFile}, Saved: batch.After, Refusal: message.ErrStale}
	}
	before := chunks.Count
	outcome := t.extend(s, chunks, batch, func(incoming Incoming) message.Code { return t.saveChunk(s, batch.Attachment, &upload, incoming) }, nil)
	if chunks.Count > 0 && upload.Received == upload.Size {
		closed, refusal := t.finishUpload(s, batch, &upload)
		if refusal != 0 {
			return Outcome{Saved: batch.After, Refusal: refusal}
		}
		outcome.File, outcome.Print = closed.Number, t.seals.filePrint(s.id, cmp.Or(batch.Name, batch.Attachment), closed.Hash)
	} else if chunks.Count != before || begun && batch.Arriving && t.needsSign(upload.Active) {
		upload.Active = t.now.UnixMilli()
		t.save(uploadKey(s.alias, batch.Attachment), &upload)
	}
	return outcome
}

// finishUpload publishes a whole file. One that replaces a spoilt file keeps that one's number, but gets a new place, so that the service sees it.
func (t *txn) finishUpload(s *stream, batch Batch, upload *uploadRecord) (closedRecord, message.Code) {
	id, last := batch.Attachment, t.chunks(upload).last()
	if batch.Name != (message.AttachmentID{}) { // so that every sealing has the same ID and print
		id, last = batch.Name, message.Position{Number: 1, Hash: message.Hash(batch.Name)}
	}
	earlier, _ := load[closedRecord](t, closedKey(s.alias, id))
	if earlier.Spoilt && earlier.Hash != last.Hash {
		t.evict(s, batch.Attachment, upload)
		return earlier, message.ErrForked
	} else if earlier.Spoilt && earlier.isOld() {
		if earlier = t.identifyRepeat(s, id, upload, earlier); !earlier.Spoilt {
			t.evict(s, id, upload)
			t.save(closedKey(s.alias, id), &earlier)
			return earlier, 0
		}
	}
	entry := entryRecord{ID: newMessageID(s.id, id, last), content: upload.content, Upload: id, Tail: upload.Name}
	if earlier.Held != 0 {
		if damaged, held := load[entryRecord](t, logKey(earlier.Held)); held {
			entry.ID, damaged.Spoilt = damaged.id(earlier.Held), false // nothing is lost
			t.remove(earlier.Held, damaged)
		}
	}
	t.saveEntry(s, entry)
	closed := closedRecord{Number: earlier.Number, Hash: last.Hash, Linked: true, Retired: earlier.Retired, Held: s.newestEntry().Place}
	if t.dropUpload(s, batch.Attachment, upload); earlier.Spoilt {
		t.deleted = true
		t.saveRemembered(closedKey(s.alias, id), &closed) // a retired record has gone with the spoilt file
		return closed, 0
	}
	s.LastFile = message.Position{Number: s.LastFile.Number + 1, Hash: message.Hash(id)}
	closed.Number = s.LastFile.Number
	t.closeUpload(s, id, new(uploadRecord), closed)
	return closed, 0
}

// saveChunk takes an upload's next message. The first holds its size and name.
func (t *txn) saveChunk(s *stream, id message.AttachmentID, upload *uploadRecord, incoming Incoming) message.Code {
	size := int64(len(incoming.Body))
	if incoming.Number == 1 {
		whole, name, err := message.Decode[int64](incoming.Body)
		if err != nil || whole < 0 || len(name) > message.MaxNameSize {
			return message.ErrProtocol
		}
		// Say at once, not at the last chunk, that a file is too large.
		cost := attachmentCost(min(whole, math.MaxInt64/2), name)
		if refusal := t.makeRoom(s, need{account: &s.Sent, size: cost, begins: true}); refusal != 0 {
			return refusal
		}
		upload.Size, upload.Name, s.Declared = whole, name, s.Declared+cost
	} else {
		if size == 0 || size != min(upload.Size-upload.Received, message.ChunkSize) {
			return message.ErrProtocol
		} else if t.fits(s, &s.Sent, size+entryCost) != 0 {
			if refusal := t.makeRoom(s, need{account: &s.Sent, size: upload.owed(), upload: id}); refusal != 0 {
				return refusal
			}
		}
		t.putPieces(upload.Body, upload.Received, incoming.Body)
		upload.Received += size
	}
	t.charge(s, &s.Sent, size+entryCost)
	return 0
}

// repeatedUpload answers a retry of an upload that has ended. Of a finished one only the last hash
// is left, which the source compares with its own before it calls the file saved.
func (t *txn) repeatedUpload(s *stream, id message.AttachmentID, r closedRecord, batch Batch) Outcome {
	if r.Removed {
		return Outcome{Saved: batch.After, Refusal: message.ErrRemoved}
	} else if !batch.checked && s.Entries > 0 && (r.Held != 0 || r.isOld()) {
		return unchecked(batch)
	}
	outcome := Outcome{Welcome: message.Welcome{Held: message.Position{Hash: r.Hash}, File: r.Number}, Saved: batch.After, Print: t.seals.filePrint(s.id, id, r.Hash)}
	if count := len(batch.Messages); count > 0 {
		outcome.Saved = batch.Messages[count-1].Position
	}
	if batch.Ends && id != batch.Name && outcome.Saved.Hash != r.Hash { // so that no file is saved which was to follow this one
		return Outcome{Saved: batch.After, Refusal: message.ErrForked}
	}
	return outcome
}

// closeUpload replaces all that shows an upload's size or time.
func (t *txn) closeUpload(s *stream, attachment [16]byte, upload *uploadRecord, left closedRecord) {
	if upload.Chunks.Count > 0 {
		t.dropUpload(s, attachment, upload)
	}
	t.save(closedKey(s.alias, attachment), &left)
	t.remember(rowCost)
	t.files(s).add(attachment[:])
}

// dropUpload deletes an upload's record and hashes.
func (t *txn) dropUpload(s *stream, attachment [16]byte, upload *uploadRecord) {
	s.Declared = max(0, s.Declared-upload.held()-upload.owed())
	t.chunks(upload).restart(0)
	t.delete(uploadKey(s.alias, attachment))
}

// evict deletes what an unfinished upload has stored. It can begin again.
func (t *txn) evict(s *stream, attachment [16]byte, upload *uploadRecord) {
	t.release(content{Body: upload.Body, Size: upload.Received})
	t.refund(&s.Sent, upload.held())
	t.dropUpload(s, attachment, upload)
}

// abandon removes an unfinished attachment for good.
func (t *txn) abandon(s *stream, attachment [16]byte, upload *uploadRecord) {
	t.evict(s, attachment, upload)
	t.closeUpload(s, attachment, upload, closedRecord{Removed: true})
}

type uploadRecord struct {
	content
	Received int64
	Active   int64
	Chunks   trail // their hashes
	Name     []byte
}

func (r *uploadRecord) fields(c *codec) {
	r.content.fields(c)
	numbers(c, &r.Received, &r.Active)
	r.Chunks.fields(c, chunkTrail)
	c.rest(&r.Name)
}

// closedRecord is what recognises the retry of an upload that has ended.
type closedRecord struct {
	Number   uint64 // among the stream's finished attachments, from 1
	Hash     message.Hash
	Removed  bool       // it was deleted before it was finished
	Spoilt   bool       // it could not be read, so a retry is saved anew
	Linked   bool       // Held is kept right, which no earlier release did
	Retired  bool       // it is no longer recent, so the record goes with the file
	Held     Place      // until it is deleted
	Suspects []likeness // the damaged files that an old upload may have made
}

func (r *closedRecord) fields(c *codec) {
	numbers(c, &r.Number)
	c.array(r.Hash[:])
	suspected := len(r.Suspects) > 0
	if c.flags(&r.Removed, &r.Spoilt, &r.Linked, &r.Retired, &suspected); r.Linked {
		numbers(c, &r.Held)
	}
	if suspected {
		many(c, &r.Suspects, func(file *likeness, c *codec) { c.array(file[:]) })
		c.damaged = c.damaged || len(r.Suspects) == 0
	}
}
