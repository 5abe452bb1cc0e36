package store

import (
	"math"
	"time"

	"lanternpost/internal/message"
)

func uploadKey(stream message.StreamID, attachment message.AttachmentID) key {
	return in(tableUpload).id(stream).id(attachment)
}

func uploadTimer(time int64, stream message.StreamID, attachment message.AttachmentID) key {
	return in(timerUpload).time(time).id(stream).id(attachment)
}

func chunkKey(stream message.StreamID, attachment message.AttachmentID, index int64) key {
	return in(tableChunk).id(stream).id(attachment).number(uint64(index))
}

// attachmentCost is what has been charged once size bytes of content are in.
func attachmentCost(size int64, name []byte) int64 {
	return 8 + int64(len(name)) + size + (1+message.Chunks(size))*entryCost
}

// holdsFile reports whether the store knows of an attachment that a source has finished.
func (t *txn) holdsFile(s *stream, file message.Position) bool {
	if file.Number == 0 || file == s.LastFile {
		return true
	}
	upload, _ := load[uploadRecord](t, uploadKey(s.id, message.AttachmentID(file.Hash)))
	return upload.Place == file.Number
}

func (t *txn) appendChunks(s *stream, batch Batch) Outcome {
	upload, name := load[uploadRecord](t, uploadKey(s.id, batch.Attachment))
	if upload.Removed {
		return Outcome{Saved: batch.After, Refusal: message.ErrRemoved}
	} else if upload.Place != 0 {
		return upload.repeated(batch)
	}
	before := upload
	outcome := t.extend(s, &upload.Last, batch, func(incoming Incoming) message.Code {
		cost := int64(len(incoming.Body)) + entryCost
		if incoming.Number == 1 {
			size, tail, err := message.Decode[int64](incoming.Body)
			if err != nil || size < 0 || len(tail) > message.MaxNameSize {
				return message.ErrProtocol
			}
			// Say at once, not at the last chunk, that a file is too large.
			if refusal := t.fitsFromSource(s, attachmentCost(min(size, math.MaxInt64/2), tail)); refusal != 0 {
				return refusal
			}
			upload.Size, upload.Timer, name = size, t.now.UnixMilli(), tail
			t.tx.Put(uploadTimer(upload.Timer, s.id, batch.Attachment), nil)
		} else {
			size := int64(len(incoming.Body))
			if size == 0 || size != min(upload.Size-upload.Received, message.ChunkSize) {
				return message.ErrProtocol
			} else if refusal := t.fitsFromSource(s, cost); refusal != 0 {
				return refusal
			}
			t.tx.Put(chunkKey(s.id, batch.Attachment, message.Chunks(upload.Received)), incoming.Body)
			upload.Received += size
		}
		t.chargeSource(s, cost)
		upload.Active = t.now.UnixMilli()
		return 0
	})
	if upload.Last.Number > 0 && upload.Received == upload.Size {
		t.publish(s, entryRecord{Parts: batch.Attachment, Size: upload.Size}, name)
		outcome.File = t.finishUpload(s, batch.Attachment, upload)
	} else if upload != before {
		t.put(uploadKey(s.id, batch.Attachment), &upload, name)
	}
	return outcome
}

// repeated answers a retry of a finished upload. Only the last hash is left, which the
// source compares with its own before it calls the file saved.
func (u uploadRecord) repeated(batch Batch) Outcome {
	outcome := Outcome{Welcome: message.Welcome{Held: u.Last, File: u.Place}, Saved: batch.After}
	if count := len(batch.Messages); count > 0 {
		outcome.Saved = batch.Messages[count-1].Position
	}
	return outcome
}

// finishUpload returns the attachment's place.
func (t *txn) finishUpload(s *stream, attachment message.AttachmentID, upload uploadRecord) uint64 {
	s.LastFile = message.Position{Number: s.LastFile.Number + 1, Hash: message.Hash(attachment)}
	t.closeUpload(s, attachment, upload, uploadRecord{Last: message.Position{Hash: upload.Last.Hash}, Place: s.LastFile.Number})
	return s.LastFile.Number
}

// closeUpload replaces all that shows an upload's size or time.
func (t *txn) closeUpload(s *stream, attachment message.AttachmentID, upload, left uploadRecord) {
	for number := range upload.Last.Number {
		t.tx.Delete(hashKey(s.id, attachment, number+1))
	}
	t.tx.Delete(uploadTimer(upload.Timer, s.id, attachment))
	t.put(uploadKey(s.id, attachment), left, nil)
}

// abandon removes an unfinished attachment that has been idle since cutoff, or else
// sets its timer again.
func (t *txn) abandon(s *stream, attachment message.AttachmentID, cutoff time.Time) {
	upload, name := load[uploadRecord](t, uploadKey(s.id, attachment))
	if upload.Last.Number == 0 {
		return
	}
	upload.Active = min(upload.Active, t.now.UnixMilli())
	if upload.Active > cutoff.UnixMilli() {
		upload.Timer = upload.Active
		t.tx.Put(uploadTimer(upload.Timer, s.id, attachment), nil)
		t.put(uploadKey(s.id, attachment), upload, name)
		return
	}
	t.removeChunks(s, attachment, upload.Received, name)
	t.closeUpload(s, attachment, upload, uploadRecord{Removed: true})
}

func (t *txn) removeChunks(s *stream, attachment message.AttachmentID, size int64, name []byte) {
	for index := range message.Chunks(size) {
		t.tx.Delete(chunkKey(s.id, attachment, index))
	}
	t.refund(s, attachmentCost(size, name))
}
