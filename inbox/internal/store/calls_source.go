package store

import (
	"cmp"
	"context"

	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// Append saves the messages of a batch that the store lacks, together with the
// stream's position. After an error, any of them may or may not be saved.
// The messages' bodies may be reused only if it returns no error.
func (store *Store) Append(ctx context.Context, batch Batch) (Outcome, error) {
	if store.replicas == nil {
		return store.shards[store.of(batch.Stream)].save(ctx, batch)
	}
	return store.appendAtLeader(ctx, &appendCall{batch: batch})
}

func (store *Store) appendAtLeader(ctx context.Context, call *appendCall) (Outcome, error) {
	err := store.do(ctx, store.of(call.batch.Stream), call)
	if len(call.batch.Messages) == 0 && call.batch.Attachment == (message.AttachmentID{}) { // no attempt can have saved anything
		return call.outcome, err
	}
	return call.outcome, cmp.Or(err, call.doubt(call.outcome))
}

// repetition is embedded in a call that saves messages. It stays with the caller.
type repetition struct{ repeated bool }

func (r *repetition) repeat() { r.repeated = true }

// doubt withholds a refusal that did not look for the messages, if an earlier attempt may have saved them.
// The source then asks again, and knows that it has sent them twice.
func (r repetition) doubt(outcomes ...Outcome) error {
	for _, o := range outcomes {
		if r.repeated && (o.Refusal == message.ErrBanned || o.Refusal == message.ErrExpired || o.Refusal == message.ErrStale || o.Refusal == message.ErrFull && !o.Checked) {
			return kv.ErrUnavailable
		}
	}
	return nil
}

type appendCall struct {
	repetition
	batch   Batch
	outcome Outcome
}

func (a *appendCall) on(ctx context.Context, s *shard) (err error) {
	if a.outcome.unchecked { // by within
		a.outcome, err = s.saveRepeat(ctx, a.batch, a.outcome)
	} else {
		a.outcome, err = s.save(ctx, a.batch)
	}
	return err
}

func (a *appendCall) joins() bool { return a.shape().Class == route.Chat }

func (a *appendCall) within(t *txn, s *shard) error {
	a.outcome = s.take(t, t.stream(a.batch.Stream), a.batch, true)
	return nil
}

func (a *appendCall) committed(*shard) bool { return !a.outcome.unchecked }

func (a *appendCall) shape() route.Shape {
	switch bytes, chat := a.batch.weigh(); {
	case bytes <= bulkSize:
		return route.Shape{Class: route.Chat, Firm: true}
	case chat:
		return route.Shape{Class: route.Pages, Firm: true}
	}
	return route.Shape{Class: route.Files, Firm: true}
}

func (a *appendCall) request(c *codec) {
	a.batch.fields(c)
}

func (b *Batch) fields(c *codec) {
	c.array(b.Stream[:])
	c.array(b.Attachment[:])
	c.array(b.Name[:])
	c.array(b.Spool[:])
	c.positions(&b.Download, &b.After, &b.Taken, &b.File)
	numbers(c, &b.Work, &b.Rejoin, &b.Kept, &b.Age.Heard, &b.Age.Reached)
	numbers(c, &b.Expiry)
	numbers(c, &b.Losses)
	c.flags(&b.First, &b.Arriving, &b.Age.WantsFence, &b.Ends, &b.checked, &b.KnownOnly)
	characters(&b.Shown, c)
	optional(c, &b.Recent, func(recent *message.Recent, c *codec) {
		characters(&recent.Base, c)
		many(c, &recent.Items, func(item *message.Item, c *codec) {
			c.byte((*uint8)(&item.Kind))
			numbers(c, &item.Number)
			c.array(item.Print[:])
		})
	})
	many(c, &b.Messages, (*Incoming).fields)
}

func (i *Incoming) fields(c *codec) {
	c.positions(&i.Position)
	c.array(i.Name[:])
	c.array(i.Of[:])
	numbers(c, &i.Offset, &i.Size)
	c.bytes(&i.Body)
}

func (a *appendCall) answer(c *codec) {
	a.outcome.fields(c)
	a.outcome.laterFields(c)
}

// laterFields end an answer, where the seventh release has none.
func (o *Outcome) laterFields(c *codec) {
	if !c.reading || !c.ended() {
		(*setbacks)(&o.Setbacks).fields(c)
	}
}

func (o *Outcome) fields(c *codec) {
	r := &o.Remains
	c.positions(&o.Held, &o.Saved)
	numbers(c, &o.Replies, &o.Kept, &o.File, &o.Fences)
	numbers(c, &o.Expires)
	c.flags(&o.Fenced, &o.Checked, &o.Known, new(bool), &o.unchecked) // the fourth is no longer used
	c.standing(&o.Mark, &o.Tally)
	c.array(o.Print[:])
	c.entries(&o.Texts)
	if c.byte((*uint8)(&o.Refusal)); o.Refusal != 0 {
		c.array(o.Challenge.Seed[:])
		c.byte(&o.Challenge.Bits)
		c.standing(&r.Mark, &r.Tally)
		numbers(c, &r.Messages, &r.Files, &r.Replies, &r.Forgotten.Messages, &r.Forgotten.Files)
		c.flags(&r.HasBase)
		many(c, &r.Has, func(has *bool, c *codec) { c.flags(has) })
	}
}

// Pending returns the next replies for a connection, fewer than limit only if there are no more, and the mark that
// replaces those shown. It returns message.ErrRecall if the stream lacks one of those. Up to replay it leaves out
// the replies that are taken or deleted, but returns that last one as withdrawn, so that the source gets there.
func (store *Store) Pending(ctx context.Context, id message.StreamID, shown message.MarkSet, after, replay uint64, limit int) ([]Reply, message.Standing, error) {
	if store.replicas == nil {
		return store.shards[store.of(id)].pending(ctx, id, shown, after, replay, limit)
	}
	call := pendingCall{stream: id, shown: shown, after: after, replay: replay, limit: limit}
	err := store.do(ctx, store.of(id), &call)
	return call.replies, call.newest, err
}

type pendingCall struct {
	stream        message.StreamID
	shown         message.MarkSet
	after, replay uint64
	limit         int
	replies       []Reply
	newest        message.Standing
}

func (p *pendingCall) on(ctx context.Context, s *shard) (err error) {
	p.replies, p.newest, err = s.pending(ctx, p.stream, p.shown, p.after, p.replay, p.limit)
	return err
}

// joins is false if replies may be left out, since one look may then find too few.
func (p *pendingCall) joins() bool { return p.replay <= p.after }

func (p *pendingCall) within(t *txn, _ *shard) error {
	page, err := t.pending(t.stream(p.stream), p.shown, p.after, p.replay, p.limit, p.limit)
	p.replies, p.newest = page.replies, page.newest
	return err
}

func (*pendingCall) committed(*shard) bool { return true }

func (p *pendingCall) shape() route.Shape {
	return route.Shape{Class: route.Chat, Answer: min(p.limit, kv.ScanBytes/InlineSize) * InlineSize, Firm: true}
}

func (p *pendingCall) request(c *codec) {
	c.array(p.stream[:])
	characters(&p.shown, c)
	numbers(c, &p.after, &p.replay)
	numbers(c, &p.limit)
}

func (p *pendingCall) answer(c *codec) {
	many(c, &p.replies, (*Reply).fields)
	c.standing(&p.newest.Mark, &p.newest.Tally)
}

func (r *Reply) fields(c *codec) {
	c.positions(&r.Position)
	c.array(r.ID[:])
	c.array(r.refID[:])
	c.array(r.Digest[:])
	c.moment(&r.Time)
	numbers(c, &r.After)
	numbers(c, &r.Size, &r.Fetched)
	c.flags(&r.InPieces, &r.File, &r.Taken, &r.Withdrawn, &r.Unsure, &r.Declined)
	r.content.fields(c)
	c.bytes(&r.Body)
}

// Piece returns one piece of a reply, or ErrNotFound once that is deleted. An empty file has one empty piece.
func (store *Store) Piece(ctx context.Context, id message.StreamID, reply message.Position, index int64) ([]byte, error) {
	call := replyPieceCall{stream: id, reply: reply, index: index}
	err := store.do(ctx, store.of(id), &call)
	return call.piece, err
}

// pieceResult is that of a call which reads one.
type pieceResult struct{ piece []byte }

func (p *pieceResult) answer(c *codec) { c.bytes(&p.piece) }

func (*pieceResult) shape() route.Shape {
	return route.Shape{Class: route.Files, Answer: message.ChunkSize, Firm: true}
}

type replyPieceCall struct {
	stream message.StreamID
	reply  message.Position
	index  int64
	pieceResult
}

func (p *replyPieceCall) on(ctx context.Context, s *shard) (err error) {
	p.piece, err = s.replyPiece(ctx, p.stream, p.reply, p.index)
	return err
}

func (p *replyPieceCall) request(c *codec) {
	c.array(p.stream[:])
	c.positions(&p.reply)
	numbers(c, &p.index)
}

// Discard deletes a body that will not be finished. If it fails, a sweep does so later.
func (store *Store) Discard(ctx context.Context, id message.StreamID, body BodyID) error {
	return store.do(ctx, store.of(id), &discardCall{stream: id, body: body})
}

type discardCall struct {
	plainCall
	stream message.StreamID
	body   BodyID
}

func (d *discardCall) on(ctx context.Context, s *shard) error {
	return s.discard(ctx, d.stream, d.body)
}

func (d *discardCall) request(c *codec) {
	c.array(d.stream[:])
	c.array(d.body[:])
}
