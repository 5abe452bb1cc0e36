package store

import (
	"context"
	"slices"

	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/message"
)

// These are the calls by which a service makes, reads and withdraws replies.

type repliesCall struct {
	pageCall
	stream  message.StreamID
	after   uint64
	limit   int
	replies []Reply
}

// Replies returns the next replies after the one numbered after, with their bodies: at
// most limit, and about 4 MiB.
func (store *Store) Replies(ctx context.Context, id message.StreamID, after uint64, limit int) ([]Reply, error) {
	call := repliesCall{stream: id, after: after, limit: limit}
	err := store.do(ctx, store.of(id), &call)
	return call.replies, err
}

// NumberOfKey returns the number of the reply that was saved under a key, or 0 if the stream remembers none.
func (store *Store) NumberOfKey(ctx context.Context, id message.StreamID, key string) (uint64, error) {
	call := usedKeysCall{drafts: []Draft{{Stream: id, Key: key}}}
	if err := store.do(ctx, store.of(id), &call); err != nil {
		return 0, err
	}
	return call.uses[0].Number, nil
}

func (r *repliesCall) on(ctx context.Context, s *shard) (err error) {
	r.replies, err = s.replies(ctx, r.stream, r.after, r.limit)
	return err
}

func (r *repliesCall) request(c *codec) {
	c.array(r.stream[:])
	numbers(c, &r.after)
	numbers(c, &r.limit)
}

func (r *repliesCall) answer(c *codec) { many(c, &r.replies, (*Reply).fields) }

// fields leaves out the digests, which are the leader's to make.
func (d *Draft) fields(c *codec) {
	c.array(d.Stream[:])
	c.array(d.alike[:])
	d.Body = d.Body[:min(len(d.Body), message.MaxSize+1)] // enough to be refused
	c.bytes(&d.Body)
	characters(&d.Key, c)
	numbers(c, &d.Serial)
	c.flags(&d.Erase)
	c.failure(&d.stalled)
	optional(c, &d.File, (*FileRef).fields)
	optional(c, &d.foreign, func(file *foreignFile, c *codec) {
		optional(c, &file.original, (*storedFile).fields)
		c.array(file.copy[:])
		c.failure(&file.err)
	})
}

func (f *FileRef) fields(c *codec) {
	characters(&f.Name, c)
	f.Ref.fields(c)
	c.array(f.Stream[:])
	characters(&f.Key, c)
}

func (f *storedFile) fields(c *codec) {
	f.content.fields(c, &f.digested)
	c.array(f.origin[:])
}

type draftsCall struct {
	ticket
	serving
	drafts  []Draft
	known   *knownPlace
	results []Result
}

func (d *draftsCall) on(ctx context.Context, s *shard) (err error) {
	d.results, err = s.addDrafts(ctx, d.ticket, d.drafts, d.known)
	return err
}

func (d *draftsCall) shape() route.Shape {
	if len(d.drafts) == 1 && len(d.drafts[0].Body) <= bulkSize {
		return route.Shape{Class: route.Chat}
	}
	return route.Shape{Class: route.Pages}
}

func (d *draftsCall) request(c *codec) {
	d.ticketFields(c)
	many(c, &d.drafts, (*Draft).fields)
	c.damaged = c.damaged || len(d.drafts) == 0
	optionalPart(&d.known, c)
	d.servingFields(c)
}

func (d *draftsCall) answer(c *codec) {
	many(c, &d.results, func(r *Result, c *codec) {
		r.Ref.fields(c)
		c.failure(&r.Err)
	})
	if c.reading && len(d.results) != len(d.drafts) {
		d.results, c.damaged = nil, true
	}
}

type withdrawCall struct {
	plainCall
	ticket
	serving
	stream message.StreamID
	ref    Ref
	key    string
	byKey  bool // alone
	past   *streamPast
}

func (w *withdrawCall) on(ctx context.Context, s *shard) error {
	if w.byKey {
		return s.withdrawByKey(ctx, w.ticket, w.stream, w.key, w.past)
	}
	return s.withdraw(ctx, w.ticket, w.stream, w.ref, w.key)
}

func (w *withdrawCall) request(c *codec) {
	w.ticketFields(c)
	c.array(w.stream[:])
	w.ref.fields(c)
	characters(&w.key, c)
	c.flags(&w.byKey)
	optionalPart(&w.past, c)
	w.servingFields(c)
}

func (f *postedFile) fields(c *codec) {
	f.draft.fields(c)
	characters(&f.name, c)
	f.content.fields(c)
}

func (r *keyRecord) wholeFields(c *codec) {
	numbers(c, &r.Number, &r.Serial)
	c.array(r.Content[:])
	c.array(r.Ref[:])
}

type beginFileCall struct {
	smallCall
	serving
	file  postedFile
	known *knownPlace
	used  keyRecord
}

func (b *beginFileCall) on(ctx context.Context, s *shard) (err error) {
	b.used, err = s.beginFile(ctx, b.file, b.known)
	return err
}

func (b *beginFileCall) request(c *codec) {
	b.file.fields(c)
	optionalPart(&b.known, c)
	b.servingFields(c)
}

func (b *beginFileCall) answer(c *codec) { b.used.wholeFields(c) }

type partCall struct {
	plainCall
	stream message.StreamID
	part   Incoming
}

func (p *partCall) on(ctx context.Context, s *shard) error { return s.spoolPart(ctx, p.stream, p.part) }
func (*partCall) shape() route.Shape                       { return route.Shape{Class: route.Files} }

func (p *partCall) request(c *codec) {
	c.array(p.stream[:])
	p.part.fields(c)
}

type endFileCall struct {
	smallCall
	ticket
	serving
	file   postedFile
	digest origin
	known  *knownPlace
	ref    Ref
}

func (e *endFileCall) on(ctx context.Context, s *shard) (err error) {
	e.ref, err = s.endFile(ctx, e.ticket, e.file, e.digest, e.known)
	return err
}

func (e *endFileCall) request(c *codec) {
	e.ticketFields(c)
	e.file.fields(c)
	c.array(e.digest[:])
	optionalPart(&e.known, c)
	e.servingFields(c)
}

func (e *endFileCall) answer(c *codec) { e.ref.fields(c) }

type originalCall struct {
	smallCall
	ref      FileRef
	original *storedFile
}

func (o *originalCall) on(ctx context.Context, s *shard) (err error) {
	o.original, err = s.original(ctx, o.ref)
	return err
}

func (o *originalCall) request(c *codec) { o.ref.fields(c) }
func (o *originalCall) answer(c *codec)  { optional(c, &o.original, (*storedFile).fields) }

type usedKeysCall struct {
	pageCall
	drafts []Draft
	uses   []keyUse
}

func (u *usedKeysCall) on(ctx context.Context, s *shard) (err error) {
	u.uses, err = s.usedKeys(ctx, slices.Clone(u.drafts))
	return err
}

func (u *usedKeysCall) request(c *codec) { many(c, &u.drafts, (*Draft).fields) }

func (u *usedKeysCall) answer(c *codec) {
	many(c, &u.uses, func(use *keyUse, c *codec) {
		use.wholeFields(c)
		c.failure(&use.err)
	})
	if c.reading && len(u.uses) != len(u.drafts) {
		u.uses, c.damaged = nil, true
	}
}

type alikeCall struct {
	smallCall
	stream message.StreamID
	number uint64
	digest origin
	body   BodyID
}

func (a *alikeCall) on(ctx context.Context, s *shard) (err error) {
	a.body, err = s.bodyIfAlike(ctx, a.stream, a.number, a.digest)
	return err
}

func (a *alikeCall) request(c *codec) {
	c.array(a.stream[:])
	numbers(c, &a.number)
	c.array(a.digest[:])
}

func (a *alikeCall) answer(c *codec) { c.array(a.body[:]) }

type openCopyCall struct {
	plainCall
	copied content
}

func (o *openCopyCall) on(ctx context.Context, s *shard) error { return s.openCopy(ctx, o.copied) }
func (o *openCopyCall) request(c *codec)                       { o.copied.fields(c) }
