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
	to    int
	files map[FileRef]*foreignFile
}

// foreignFile is a file in another database than its recipient.
type foreignFile struct {
	from     int
	original *storedFile // nil if it has been deleted, or could not be looked for
	copy     BodyID      // zero until a copy is begun
	release  func()      // ends the copy's lease, if it has one
	digest   origin      // zero until it is compared
	err      error       // of the looking or the copying
}

func (f *foreignFile) uncopied() bool {
	return f.original != nil && f.copy == BodyID{} && f.err == nil
}

// find looks for the foreign files of the drafts at some indexes. It returns the indexes that need
// a copy: a repeat does not, and nor does a stream that can get no more.
func (c fileCopies) find(ctx context.Context, drafts []Draft, indexes []int) map[int]bool {
	var foreign []int
	var keys usedKeysCall
	for _, i := range indexes {
		if d := &drafts[i]; d.File != nil {
			if d.foreign = c.lookUp(ctx, *d.File); d.foreign != nil {
				foreign, keys.drafts = append(foreign, i), append(keys.drafts, *d)
			}
		}
	}
	if len(foreign) == 0 {
		return nil
	}
	err := c.store.do(ctx, c.to, &keys)
	for _, file := range c.files {
		file.err = cmp.Or(file.err, err)
	}
	needed := map[int]bool{}
	for n, use := range keys.uses {
		if needed[foreign[n]] = use.err == nil && use.Number == 0; use.isBare() {
			c.compare(ctx, &drafts[foreign[n]], use.Number)
		}
	}
	return needed
}

// keyUse is what usedKey has returned.
type keyUse struct {
	keyRecord
	err error
}

func (s *shard) usedKeys(ctx context.Context, drafts []Draft) ([]keyUse, error) {
	return transact(ctx, s.lane, operation{looks: true}, func(t *txn) ([]keyUse, error) {
		uses := make([]keyUse, len(drafts))
		for i, d := range drafts {
			uses[i].keyRecord, uses[i].err = t.usedKey(t.stream(d.Stream), t.withDigest(d))
		}
		return uses, nil
	})
}

// compare reads a draft's foreign file, and the reply that an earlier release stored under its key.
func (c fileCopies) compare(ctx context.Context, d *Draft, number uint64) {
	file := d.foreign
	if file.original != nil && file.err == nil && file.digest == (origin{}) {
		file.digest, file.err = digestOf(c.read(ctx, file))
	}
	if file.original != nil && file.err == nil {
		d.alike, file.err = c.store.bodyIfAlike(ctx, d.Stream, number, file.digest)
	}
}

func (c fileCopies) read(ctx context.Context, file *foreignFile) *PieceReader {
	return &PieceReader{Size: file.original.Size, Piece: func(index int64) ([]byte, error) {
		return c.store.pieceIn(ctx, file.from, file.original.Body, index)
	}}
}

// lookUp returns nil for a file of the recipients' own database.
func (c fileCopies) lookUp(ctx context.Context, ref FileRef) *foreignFile {
	from := c.store.of(ref.Stream)
	if ref.Name = ""; ref.isAttachment() {
		from = c.store.issuer(ref.Ref.Place())
	}
	if from != c.to && c.files[ref] == nil {
		call := originalCall{ref: ref}
		err := c.store.do(ctx, from, &call)
		c.files[ref] = &foreignFile{from: from, original: call.original, err: err}
	}
	return c.files[ref]
}

func (s *shard) original(ctx context.Context, ref FileRef) (*storedFile, error) {
	return transact(ctx, s.lane, operation{looks: true}, func(t *txn) (*storedFile, error) {
		original, _, err := t.original(ref)
		return original, err
	})
}

func (c fileCopies) copy(ctx context.Context, file *foreignFile) {
	copied := content{Body: NewBodyID(), Size: file.original.Size}
	if file.copy, file.err = copied.Body, c.store.do(ctx, c.to, &openCopyCall{copied: copied}); file.err != nil {
		return
	}
	file.release = c.store.keepSpoolIn(c.to, nobody, copied.Body)
	source := c.read(ctx, file)
	err := c.store.spoolFile(ctx, c.to, nobody, copied, source)
	file.err = cmp.Or(source.err, err) // the first is no fault of the request
}

func (s *shard) openCopy(ctx context.Context, copied content) error {
	return s.update(ctx, nobody, operation{}, func(t *txn, s *stream) error {
		var spool spoolRecord
		if t.allAreUpgraded() { // the seventh release renews no copy, so beside it the first renewal begins the lease
			spool.Renewed = t.leaseStart()
		}
		return t.openReplySpool(s, copied, spool, need{size: copied.Size + entryCost})
	})
}

// discard lets go of the copies, so that each lasts only as long as its replies. If it fails, a sweep does so later.
func (c fileCopies) discard(ctx context.Context) {
	for _, file := range c.files {
		if file.release != nil {
			file.release()
		}
		if file.copy != (BodyID{}) {
			_ = c.store.do(context.WithoutCancel(ctx), c.to, &discardCall{stream: nobody, body: file.copy})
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
