package store

import (
	"cmp"
	"context"

	"lanternpost/internal/message"
)

// nobody has the spools of copies. It is never stored, and its account is thrown away.
var nobody message.StreamID

// fileCopies brings the files that one batch sends on into the database of some of its recipients. Each
// is copied once, into a spool that the replies then share.
type fileCopies struct {
	store *Store
	to    *shard
	files map[FileRef]*foreignFile
}

// foreignFile is a file in another database than its recipient.
type foreignFile struct {
	from     *shard
	original *storedFile // nil if it has been deleted, or could not be looked for
	copy     BodyID      // zero until a copy is begun
	digest   origin      // zero until it is compared
	err      error       // of the looking or the copying
}

func (f *foreignFile) uncopied() bool {
	return f.original != nil && f.copy == BodyID{} && f.err == nil
}

// find looks for the foreign files of the drafts at some indexes. It returns the indexes that need
// a copy: a repeat does not, and nor does a stream that can get no more.
func (c fileCopies) find(ctx context.Context, drafts []Draft, indexes []int) map[int]bool {
	foreign := map[int]Draft{}
	for _, i := range indexes {
		if d := &drafts[i]; d.File != nil {
			if d.foreign = c.lookUp(ctx, *d.File); d.foreign != nil {
				foreign[i] = *d
			}
		}
	}
	if len(foreign) == 0 {
		return nil
	}
	keys, err := transact(ctx, c.to.onlooker, operation{looks: true}, func(t *txn) (map[int]keyRecord, error) {
		keys := map[int]keyRecord{}
		for i, d := range foreign {
			if used, err := t.usedKey(t.stream(d.Stream), t.withDigest(d)); err == nil {
				keys[i] = used
			}
		}
		return keys, nil
	})
	for _, file := range c.files {
		file.err = cmp.Or(file.err, err)
	}
	needed := map[int]bool{}
	for i, used := range keys {
		if needed[i] = used.Number == 0; used.isBare() {
			c.compare(ctx, &drafts[i], used.Number)
		}
	}
	return needed
}

// compare reads a draft's foreign file, and the reply that an earlier release stored under its key.
func (c fileCopies) compare(ctx context.Context, d *Draft, number uint64) {
	file := d.foreign
	if file.original != nil && file.err == nil && file.digest == (origin{}) {
		file.digest, file.err = file.from.digestOf(ctx, file.original.content)
	}
	if file.original != nil && file.err == nil {
		d.alike, file.err = c.to.bodyIfAlike(ctx, d.Stream, number, file.digest)
	}
}

// lookUp returns nil for a file of the recipients' own database.
func (c fileCopies) lookUp(ctx context.Context, ref FileRef) *foreignFile {
	from := c.store.of(ref.Stream)
	if ref.Name = ""; ref.isAttachment() {
		from = c.store.issuer(ref.Ref.Place())
	}
	if from == c.to || c.files[ref] != nil {
		return c.files[ref]
	}
	file := &foreignFile{from: from}
	file.original, file.err = transact(ctx, from.onlooker, operation{looks: true}, func(t *txn) (*storedFile, error) {
		original, _, err := t.original(ref)
		return original, err
	})
	c.files[ref] = file
	return file
}

func (c fileCopies) copy(ctx context.Context, file *foreignFile) {
	copied := content{Body: NewBodyID(), Size: file.original.Size}
	file.copy = copied.Body
	if file.err = c.to.update(ctx, nobody, operation{}, func(t *txn, s *stream) error {
		if refusal := t.makeRoom(s, need{account: &s.Received, size: copied.Size + entryCost}); refusal != 0 {
			return refusal
		}
		t.openSpool(s, copied.Body, spoolRecord{Size: copied.Size, Reply: true})
		return nil
	}); file.err != nil {
		return
	}
	source := file.from.reader(ctx, file.original.content)
	err := c.to.spoolFile(ctx, nobody, copied, source)
	file.err = cmp.Or(source.err, err) // the first is no fault of the request
}

// discard lets go of the copies, so that each lasts only as long as its replies. If it fails, a sweep does so later.
func (c fileCopies) discard(ctx context.Context) {
	for _, file := range c.files {
		if file.copy != (BodyID{}) {
			_ = c.to.discard(context.WithoutCancel(ctx), nobody, file.copy)
		}
	}
}

// copyOf is original, for a foreign file. With an error, there is no copy to share.
func (t *txn) copyOf(file *foreignFile) (_ *storedFile, save func(content), _ error) {
	if file.original == nil || file.err != nil {
		return file.original, nil, file.err
	}
	k := spoolKey(t.names.alias(nobody), file.copy)
	spool, found := load[spoolRecord](t, k)
	if !found || spool.Received != spool.Size {
		return file.original, nil, message.ErrBusy // a sweep or a restore has taken the copy, or the key that spared it
	}
	return &storedFile{content{file.copy, spool.Size, spool.Shared}, file.original.origin, file.original.digested}, func(c content) {
		spool.Shared = c.Shared
		t.save(k, &spool)
	}, nil
}
