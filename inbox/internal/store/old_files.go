package store

import (
	"context"
	"slices"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// oldFiles are those of a stream whose entry and closedRecord do not lead to each other, since an earlier release saved them.
type oldFiles struct {
	names   *names
	entries []heldEntry // newest first
	uploads []finishedUpload
	last    uint64 // the highest of their numbers
}

type finishedUpload struct {
	closedRecord
	id message.AttachmentID
}

func (c *checker) oldFiles(ctx context.Context) (old oldFiles, err error) {
	var result outcome
	old.names = c.names.Load()
	old.entries, err = c.newestEntries(ctx, func(entry entryRecord) (wanted, last bool) { return entry.isOldFile(), false })
	if result.note(err); len(old.entries) == 0 {
		return old, err
	}
	prefix := in(tableClosed).id(c.alias(c.stream))
	result.note(c.eachRow(ctx, prefix, prefix.end(), func(row kv.Pair) {
		if closed, err := decode[closedRecord](row.Value); result.note(err) && closed.isOld() {
			old.uploads, old.last = append(old.uploads, finishedUpload{closed, lastID(row.Key)}), max(old.last, closed.Number)
		}
	}))
	return old, result.err()
}

func (r entryRecord) isOldFile() bool { return r.Number == 0 && r.Upload == message.AttachmentID{} }
func (r closedRecord) isOld() bool    { return r.Number != 0 && !r.Linked }

// surelyMade goes by the ID, which a file has had since format 4, or by the body's name, which came from the upload's before format 3.
func (o oldFiles) surelyMade(u finishedUpload, e heldEntry) bool {
	last := message.Position{Number: uint64(message.Chunks(e.Size)) + 1, Hash: u.Hash}
	return e.ID == newMessageID(e.Stream, u.id, last) || e.Body == o.names.digest(tablePiece, e.Stream, u.id)
}

// numbers bounds an entry's number among the stream's files, by how many came before it and after it. Format 3 left no other clue.
func (o oldFiles) numbers(at int) (least, most uint64) {
	return uint64(len(o.entries) - at), o.last - uint64(at)
}

// entriesOf returns the entry that an upload made, or else all that it may have made.
func (o oldFiles) entriesOf(u finishedUpload) (possible []heldEntry) {
	if at := slices.IndexFunc(o.entries, func(e heldEntry) bool { return o.surelyMade(u, e) }); at >= 0 {
		return o.entries[at : at+1]
	}
	for at, e := range o.entries {
		if least, most := o.numbers(at); least <= u.Number && u.Number <= most &&
			!slices.ContainsFunc(o.uploads, func(other finishedUpload) bool { return o.surelyMade(other, e) }) {
			possible = append(possible, e)
		}
	}
	return possible
}

// uploadsOf returns the upload that made the entry in a place, or else all that may have.
func (o oldFiles) uploadsOf(place Place) (possible []finishedUpload, sure bool) {
	at := slices.IndexFunc(o.entries, func(e heldEntry) bool { return e.place == place })
	if at < 0 {
		return nil, false
	} else if i := slices.IndexFunc(o.uploads, func(u finishedUpload) bool { return o.surelyMade(u, o.entries[at]) }); i >= 0 {
		return o.uploads[i : i+1], true
	}
	least, most := o.numbers(at)
	for _, u := range o.uploads {
		if least <= u.Number && u.Number <= most && !slices.ContainsFunc(o.entries, func(other heldEntry) bool { return o.surelyMade(u, other) }) {
			possible = append(possible, u)
		}
	}
	return possible, least == most
}
