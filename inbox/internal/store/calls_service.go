package store

import (
	"context"

	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/message"
)

// These are the calls by which a service reads and deletes, and those of the processes' own upkeep.

type voidCall struct {
	plainCall
	oldest ticket
}

func (v *voidCall) on(ctx context.Context, s *shard) error { return s.voidTickets(ctx, v.oldest) }
func (v *voidCall) request(c *codec)                       { v.oldest.ticketFields(c) }

// entriesResult is that of a call which reads a page.
type entriesResult struct {
	pageCall
	page []Entry
}

func (e *entriesResult) answer(c *codec) { many(c, &e.page, (*Entry).fields) }

func (e *Entry) fields(c *codec) {
	numbers(c, &e.Place)
	c.array(e.ID[:])
	c.array(e.Stream[:])
	c.array(e.parts[:])
	c.moment(&e.Time)
	numbers(c, &e.Number)
	numbers(c, &e.Size)
	c.bytes(&e.Body)
}

func (r *Ref) fields(c *codec) {
	numbers(c, &r.Number)
	c.array(r.id[:])
	c.byte(&r.digits)
	c.damaged = c.damaged || int(r.digits) > 2*len(r.id)
}

type nextCall struct {
	ticket
	consumer consumer
	step     Step
	entriesResult
	head *knownPlace // so that the service can show a store which has gone back that it has
}

func (n *nextCall) answer(c *codec) {
	n.entriesResult.answer(c)
	optional(c, &n.head, (*knownPlace).fields)
}

func (n *nextCall) on(ctx context.Context, s *shard) (err error) {
	if n.page, err = s.next(ctx, n.ticket, n.consumer, n.step); n.step.known != nil && len(n.page) > 0 {
		n.head = s.horizon()
	}
	return err
}

func (n *nextCall) shape() route.Shape {
	if n.step.Small || n.step.Limit == 0 {
		return route.Shape{Class: route.Pages, Answer: SmallPage}
	}
	return n.pageCall.shape()
}

func (n *nextCall) request(c *codec) {
	characters(&n.consumer, c)
	many(c, &n.step.Ack, (*Ref).fields)
	c.flags(&n.step.Delete, &n.step.Small)
	numbers(c, &n.step.Shard, &n.step.Limit)
	n.ticketFields(c)
	optionalPart(&n.step.known, c)
}

type skipCall struct {
	plainCall
	ticket
	consumer consumer
	past     *consumerPast
}

func (k *skipCall) on(ctx context.Context, s *shard) error {
	return s.skip(ctx, k.ticket, k.consumer, k.past)
}

func (k *skipCall) request(c *codec) {
	characters(&k.consumer, c)
	k.ticketFields(c)
	optionalPart(&k.past, c)
}

type dropConsumerCall struct {
	plainCall
	ticket
	consumer consumer
	past     *consumerPast
}

func (d *dropConsumerCall) on(ctx context.Context, s *shard) error {
	return s.dropConsumer(ctx, d.ticket, d.consumer, d.past)
}

func (d *dropConsumerCall) request(c *codec) {
	characters(&d.consumer, c)
	d.ticketFields(c)
	optionalPart(&d.past, c)
}

type readStreamCall struct {
	stream message.StreamID
	after  Ref
	limit  int
	entriesResult
}

func (r *readStreamCall) on(ctx context.Context, s *shard) (err error) {
	r.page, err = s.readStream(ctx, r.stream, r.after, r.limit)
	return err
}

func (r *readStreamCall) request(c *codec) {
	c.array(r.stream[:])
	r.after.fields(c)
	numbers(c, &r.limit)
}

type entryCall struct {
	smallCall
	ref   Ref
	entry Entry
}

func (e *entryCall) on(ctx context.Context, s *shard) error {
	record, err := s.entry(ctx, e.ref)
	if e.entry = record.at(e.ref.Place()); err != nil {
		return err
	}
	return s.reread(ctx, record, e.ref.Place())
}

func (e *entryCall) request(c *codec) { e.ref.fields(c) }
func (e *entryCall) answer(c *codec)  { e.entry.fields(c) }

type spoilCall struct {
	plainCall
	entry   Entry
	index   int64 // of the piece that failed
	mayPass bool
}

func (p *spoilCall) on(ctx context.Context, s *shard) error {
	return s.lose(ctx, p.entry, p.index, p.mayPass)
}

func (p *spoilCall) request(c *codec) {
	numbers(c, &p.index)
	p.entry.fields(c)
	c.flags(&p.mayPass)
}

type pieceCall struct {
	body  BodyID
	index int64
	pieceResult
}

func (p *pieceCall) on(ctx context.Context, s *shard) (err error) {
	p.piece, err = s.need(ctx, pieceKey(p.body, p.index))
	return err
}

func (p *pieceCall) request(c *codec) {
	c.array(p.body[:])
	numbers(c, &p.index)
}

type streamsCall struct {
	pageCall
	last    message.StreamID
	limit   int
	streams []Summary
}

func (l *streamsCall) on(ctx context.Context, s *shard) (err error) {
	l.streams, err = s.streams(ctx, l.last, l.limit)
	return err
}

func (l *streamsCall) request(c *codec) {
	c.array(l.last[:])
	numbers(c, &l.limit)
}

func (l *streamsCall) answer(c *codec) {
	many(c, &l.streams, func(s *Summary, c *codec) {
		c.array(s.ID[:])
		numbers(c, &s.Messages, &s.Bytes, &s.ReplyBytes)
		numbers(c, &s.Replies, &s.RepliesTaken, &s.RepliesReceived, &s.KeysForgotten, &s.Lost)
		numbers(c, &s.Newest)
		c.moment(&s.Active)
		c.moment(&s.Expires)
		c.flags(&s.Banned)
	})
}

type statusCall struct {
	smallCall
	totals
}

func (t *statusCall) on(ctx context.Context, s *shard) (err error) {
	t.totals, err = s.totals(ctx)
	return err
}

func (*statusCall) request(*codec) {}

func (t *statusCall) answer(c *codec) {
	numbers(c, &t.Bytes, &t.Remembered, &t.Room)
	numbers(c, &t.LossClaims)
	c.byte(&t.WorkBits)
	many(c, &t.Consumers, characters)
}

type deleteCall struct {
	plainCall
	ticket
	serving
	ref Ref
}

func (d *deleteCall) on(ctx context.Context, s *shard) error {
	return s.deleteEntry(ctx, d.ticket, d.ref)
}

func (d *deleteCall) request(c *codec) {
	d.ticketFields(c)
	d.ref.fields(c)
	d.servingFields(c)
}

type emptyStreamCall struct {
	plainCall
	ticket
	serving
	stream       message.StreamID
	keepMessages bool
	past         *streamPast
}

func (e *emptyStreamCall) on(ctx context.Context, s *shard) error {
	return s.emptyStream(ctx, e.ticket, e.stream, e.keepMessages, e.past)
}

func (e *emptyStreamCall) request(c *codec) {
	c.array(e.stream[:])
	c.flags(&e.keepMessages)
	e.ticketFields(c)
	optionalPart(&e.past, c)
	e.servingFields(c)
}

type banCall struct {
	plainCall
	ticket
	serving
	stream message.StreamID
	banned bool
	past   *streamPast
}

func (b *banCall) on(ctx context.Context, s *shard) error {
	return s.ban(ctx, b.ticket, b.stream, b.banned, b.past)
}

func (b *banCall) request(c *codec) {
	b.ticketFields(c)
	c.array(b.stream[:])
	c.flags(&b.banned)
	optionalPart(&b.past, c)
	b.servingFields(c)
}
