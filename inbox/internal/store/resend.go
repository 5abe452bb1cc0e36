package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// A store calls a repeat saved only once it has read its own copy, or found that deleted. The repeat replaces a copy that cannot be read.

// unchecked is the outcome of a batch that repeats something, until checkRepeat has seen it.
func unchecked(batch Batch) Outcome {
	return Outcome{Saved: batch.After, Refusal: message.ErrBusy, unchecked: true}
}

// codeUnchecked stops a batch at such a repeat. No source is sent it.
const codeUnchecked = message.Code(255)

// checkRepeat reads what the store holds of a batch, and notes that in the batch. It comes between two commits, so it only
// glances. A late shard gets the most repeats, and with a round trip for each read it would answer none before its source gave up.
func (c *checker) checkRepeat(ctx context.Context, batch *Batch) (err error) {
	ctx, c.lasting, batch.checked = kv.Glancing(ctx), kv.Glancing(c.ctx), true
	if batch.Attachment != (message.AttachmentID{}) {
		if batch.Name != (message.AttachmentID{}) {
			err = c.checkFile(ctx, batch.Name)
		}
		return cmp.Or(err, c.checkFile(ctx, batch.Attachment))
	} else if len(batch.Messages) == 0 {
		return nil
	}
	record, err := fetch[streamRecord](ctx, c.shard, streamKey(c.alias(c.stream)))
	if err = unlessAbsent(err); err == nil && record.hasUnlistedTexts() {
		err = c.listOldTexts(ctx)
	}
	if err == nil && batch.Messages[0].Number <= record.Messages.Count {
		err = c.checkMessages(ctx, batch.Messages)
	}
	if err == nil {
		batch.Messages, err = c.checkNames(ctx, batch.Messages)
	}
	return err
}

// checkFile spoils an upload's file, if that is held and cannot be read.
func (c *checker) checkFile(ctx context.Context, id message.AttachmentID) error {
	entries, err := c.entriesOf(ctx, id)
	for _, entry := range entries {
		unreadable, err := c.isUnreadable(entry.content)
		if unreadable {
			err = c.spoil(ctx, entry.at(entry.place))
		}
		if err != nil {
			return err
		}
	}
	return err
}

// entriesOf returns the entries that may be an upload's.
func (c *checker) entriesOf(ctx context.Context, id message.AttachmentID) ([]heldEntry, error) {
	closed, err := fetch[closedRecord](ctx, c.shard, closedKey(c.alias(c.stream), id))
	if closed.isOld() && !closed.Spoilt {
		old, err := c.oldFiles(ctx)
		upload := finishedUpload{closed, id}
		entries := old.entriesOf(upload)
		if len(entries) > 0 && old.surelyMade(upload, entries[0]) {
			err = nil
		}
		return entries, err
	} else if closed.Held == 0 || closed.Spoilt {
		return nil, unlessAbsent(err)
	}
	entry, err := fetch[entryRecord](ctx, c.shard, logKey(closed.Held))
	if err != nil {
		return nil, unlessAbsent(err)
	}
	return []heldEntry{{entry, closed.Held}}, nil
}

// checkMessages mends the damaged pieces of those that are held. It fails if the entry of one may be in a damaged table.
func (c *checker) checkMessages(ctx context.Context, messages []Incoming) error {
	first := messages[0].Number
	entries, damage := c.newestEntries(ctx, func(entry entryRecord) (wanted, last bool) {
		return entry.Number >= first, entry.Number != 0 && entry.Number <= first
	})
	if unlessDamage(damage) != nil {
		return damage
	}
	for _, incoming := range messages {
		at := slices.IndexFunc(entries, func(entry heldEntry) bool { return entry.Number == incoming.Number })
		if at < 0 && damage != nil {
			return damage
		} else if at < 0 || incoming.Size == 0 || incoming.Size != entries[at].Size {
			continue
		} else if err := c.mendPiece(ctx, entries[at], incoming); err != nil {
			return err
		}
	}
	return nil
}

// mendPiece stores a piece of a large message again, if it cannot be read. The service may take the message as soon as all can.
func (c *checker) mendPiece(ctx context.Context, held heldEntry, piece Incoming) error {
	lacks, err := c.lacksPieces(held.Body, piece.Offset/message.ChunkSize, message.Chunks(piece.Offset+int64(len(piece.Body))))
	if err != nil || !lacks && (!held.Spoilt || !piece.Ends()) {
		return err
	}
	return c.update(ctx, c.stream, operation{bytes: len(piece.Body)}, func(t *txn, s *stream) error {
		if entry, _ := load[entryRecord](t, logKey(held.place)); entry.Body == held.Body && t.messages(s).knows(piece.Number) && t.messages(s).leadsTo(piece.Position) {
			if entry.GivenUp && t.firstNumber(s, entry.ID) != 0 { // it has been saved anew
				return nil
			}
			t.putPieces(entry.Body, piece.Offset, piece.Body)
			entry.Spoilt, t.deleted = !t.canRead(entry.content), true
			if entry.GivenUp && !entry.Spoilt {
				t.messages(s).set(entry.Number, 0, piece.Hash)
				entry.GivenUp, s.Answers.Skipped = false, s.Answers.Skipped-1
				t.noteUnlessHad(s, entry.ID, entry.Number)
				t.setOldPrint(s, entry.Number, message.MessageItem(piece.Position).Print)
				t.mark(s)
			}
			t.save(logKey(held.place), &entry)
			t.notices = append(t.notices, notice{kind: noticeLog})
		}
		return nil
	})
}

// spoil notes that an entry's body cannot be read. A file can then be sent again, even after it has been deleted.
// If the store cannot tell which upload made it, that goes for each that may have.
func (s *shard) spoil(ctx context.Context, e Entry) error {
	found, err := fetch[entryRecord](ctx, s, logKey(e.Place))
	var old oldFiles
	if err == nil && found.isOldFile() {
		old, err = s.checker(e.Stream).oldFiles(ctx)
	}
	uploads, sure := old.uploadsOf(e.Place)
	if err != nil && !sure {
		return unlessAbsent(err)
	}
	return s.update(ctx, e.Stream, operation{}, func(t *txn, stream *stream) error {
		entry, held := load[entryRecord](t, logKey(e.Place))
		if !held || entry.Body != e.parts || entry.Spoilt && len(uploads) == 0 {
			return nil
		} else if entry.Number != 0 && t.canRead(entry.content) { // a repeat has mended it meanwhile
			return nil
		}
		for _, upload := range uploads {
			if closed, _ := load[closedRecord](t, closedKey(stream.alias, upload.id)); closed.isOld() {
				anyFile := closed.Spoilt && len(closed.Suspects) == 0 // as format 6 noted it
				if closed.Spoilt = true; sure {
					closed.Linked, closed.Held, entry.Upload = true, e.Place, upload.id
				} else if !anyFile {
					closed.suspect(t.likenessOf(stream, entry.Tail, entry.Size))
				}
				t.save(closedKey(stream.alias, upload.id), &closed)
			}
		}
		entry.Spoilt = true
		t.save(logKey(e.Place), &entry)
		t.changeClosed(stream, e.Place, entry, func(closed *closedRecord) { closed.Spoilt = true })
		return nil
	})
}

// lose is spoil, where no repeat is at hand. It tells the source at once, unless the failure may pass or another replica may
// have what failed. The pieces before first were read.
func (s *shard) lose(ctx context.Context, e Entry, first int64, mayPass bool) error {
	if err := s.spoil(ctx, e); err != nil || mayPass {
		return err
	} else if s.replicas != nil {
		if lost, err := s.noReplicaHas(ctx, e, first); !lost {
			return err
		}
	}
	return s.update(ctx, e.Stream, operation{harmless: true}, func(t *txn, stream *stream) error {
		if entry, _ := load[entryRecord](t, logKey(e.Place)); entry.Spoilt && !entry.GivenUp && entry.Body == e.parts {
			t.giveUp(stream, entry)
			entry.GivenUp = true
			t.save(logKey(e.Place), &entry)
		}
		return nil
	})
}

// acquit undoes spoil for a body that has just been read whole, as a replica may after another could not.
func (s *shard) acquit(ctx context.Context, e Entry) error {
	return s.update(ctx, e.Stream, operation{}, func(t *txn, stream *stream) error {
		if entry, _ := load[entryRecord](t, logKey(e.Place)); entry.Spoilt && !entry.GivenUp && entry.Body == e.parts {
			entry.Spoilt = false
			t.save(logKey(e.Place), &entry)
			t.changeClosed(stream, e.Place, entry, func(closed *closedRecord) { closed.Spoilt = false })
		}
		return nil
	})
}

// reread acquits a file that another replica or a passing failure has spoilt, if it can be read now.
func (s *shard) reread(ctx context.Context, entry entryRecord, place Place) error {
	if !entry.Spoilt || entry.GivenUp {
		return nil
	}
	e := entry.at(place)
	if unreadable, err := s.checker(e.Stream).isUnreadable(entry.content); unreadable || err != nil {
		return unlessDamage(err)
	}
	return s.acquit(ctx, e)
}

// giveUp has the source of a spoilt entry told that it is lost. The stream's marks begin anew, so it asks what remains, as after a restore.
func (t *txn) giveUp(s *stream, entry entryRecord) {
	if entry.GivenUp {
		return
	} else if messages := t.messages(s); entry.Number != 0 {
		messages.set(entry.Number, 0, skipped(messages.position(entry.Number)).Hash)
		s.Answers.Skipped++
		t.freeText(s, entry)
		t.setOldPrint(s, entry.Number, message.Print{})
	}
	t.forgetMarks(s)
	t.Era = randomID() // or the marks that it has just forgotten would show that the store has gone back
	t.mark(s)
	t.announce(noticeChange, s, 0)
}

// changeClosed changes the record that leads to an entry, if any does.
func (t *txn) changeClosed(s *stream, place Place, entry entryRecord, change func(*closedRecord)) {
	if entry.Upload == (message.AttachmentID{}) {
		return
	}
	if closed, _ := load[closedRecord](t, closedKey(s.alias, entry.Upload)); closed.Held == place {
		change(&closed)
		if t.save(closedKey(s.alias, entry.Upload), &closed); closed.Retired {
			t.retireFile(s, entry.Upload)
		}
	}
}

// canRead reports whether a text has all its pieces.
func (t *txn) canRead(text content) bool {
	for index := range message.Chunks(text.Size) {
		k := pieceKey(text.Body, index)
		if _, justSaved := t.written[string(k)]; !justSaved {
			piece, err := t.snapshot.get(k)
			t.note(unlessDamage(err))
			if len(piece) == 0 {
				return false
			}
		}
	}
	return true
}

// mendText stores the body of a reply that is repeated, if its own cannot be read.
func (t *txn) mendText(s *stream, number uint64, body []byte) {
	if len(body) <= InlineSize {
		return
	}
	if record, _ := t.reply(s, number); !t.canRead(record.content) {
		fresh := content{Body: NewBodyID(), Size: record.Size}
		t.putPieces(fresh.Body, 0, body)
		t.replaceBody(s, number, record, fresh)
	}
}

// holdsDamagedFile reports whether a reply is a file that is held and cannot be read.
func (s *shard) holdsDamagedFile(ctx context.Context, id message.StreamID, number uint64) (bool, error) {
	record, err := fetch[replyRecord](ctx, s, replyKey(s.alias(id), number))
	if !record.File {
		return false, unlessAbsent(err)
	} else if unreadable, err := s.checker(id).isUnreadable(record.content); !unreadable {
		return false, err
	}
	now, err := fetch[replyRecord](ctx, s, replyKey(s.alias(id), number))
	return now.Body == record.Body, unlessAbsent(err)
}

// checkForwards fails the repeat of a reply that shares a damaged file, since it brings nothing to mend that with.
func (s *shard) checkForwards(ctx context.Context, drafts []Draft) error {
	var streams []message.StreamID
	var keys []key
	for i := range drafts {
		if d := &drafts[i]; d.File != nil && d.Key != "" {
			streams, keys = append(streams, d.Stream), append(keys, idempotencyKey(d.digest))
		}
	}
	if len(keys) == 0 {
		return nil
	}
	values, err := s.db.Get(ctx, keys...)
	glance, checked := kv.Glancing(ctx), map[BodyID]bool{} // a batch often sends one file to many, and must not cost a round trip for each
	for i, value := range values {
		used, _ := decode[keyRecord](value)
		if used.Number == 0 { // the transaction meets any error again
			continue
		}
		record, err := fetch[replyRecord](glance, s, replyKey(s.alias(streams[i]), used.Number))
		if err = unlessAbsent(err); err != nil {
			return err
		} else if !record.File || checked[record.Body] {
			continue
		}
		c := s.checker(streams[i])
		c.lasting = kv.Glancing(c.lasting)
		unreadable, err := c.isUnreadable(record.content)
		if checked[record.Body] = !unreadable; unreadable {
			unreadable, err = s.holdsDamagedFile(ctx, streams[i], used.Number)
		}
		if unreadable {
			return fmt.Errorf("%w; reply %d, which has this key, cannot be read", kv.ErrDamaged, used.Number)
		} else if err != nil {
			return err
		}
	}
	return err
}

// mendFile gives a reply that is repeated the content of a spool, if that was opened to mend it.
func (t *txn) mendFile(s *stream, number uint64, file content) error {
	spool, _ := load[spoolRecord](t, spoolKey(s.alias, file.Body))
	record, held := t.reply(s, number)
	if !spool.Mends || !held {
		return nil
	} else if spool.Received != record.Size {
		return message.ErrBusy
	}
	t.delete(spoolKey(s.alias, file.Body))
	t.refund(&s.Received, record.Size+entryCost)
	t.replaceBody(s, number, record, file)
	return nil
}

// unmended names the damaged reply that a spool with other content was opened to mend, if there is one.
// A sealed repeat always has other bytes, so its writer would take a conflict to mean that the first is sound.
func (t *txn) unmended(s *stream, d Draft, file content) error {
	number := t.keyOf(s, d.digest).Number
	spool, _ := load[spoolRecord](t, spoolKey(s.alias, file.Body))
	if _, held := t.reply(s, number); !spool.Mends || !held {
		return nil
	}
	return damagedReply(fmt.Errorf("%w: only the same bytes can mend a damaged file", ErrInvalid), s.id, t.replyAt(s, number).Ref())
}

func (t *txn) replaceBody(s *stream, number uint64, record replyRecord, fresh content) {
	t.release(record.content)
	record.content, t.deleted = fresh, true
	t.save(replyKey(s.alias, number), &record)
	t.announce(noticeChange, s, 0)
}
