package store

import (
	"bytes"
	"context"
	"slices"

	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// listRows is about how many rows one page of a list reads.
const listRows = 2048

// ListQuery asks for a page of all that a stream has had.
type ListQuery struct {
	Stream message.StreamID
	Shown  message.MarkSet
	message.ListRequest
	From []byte // the Next of the page before, or nil
}

// ListPage is the answer.
type ListPage struct {
	Entries       []message.Entry
	Next          []byte           // nil after the last
	message.Scope                  // from before the page was read
	Newest        message.Standing // from after, so it replaces the marks that were shown
}

// List returns message.ErrRecall if the stream lacks one of the marks. Together the pages have all that the first one's Tally counts.
func (store *Store) List(ctx context.Context, query ListQuery) (ListPage, error) {
	call := listCall{query: query}
	err := store.do(ctx, store.of(query.Stream), &call)
	return call.page, err
}

// listSource is one kind of a stream's rows.
type listSource struct {
	prefix keyBuilder
	read   func(kv.Pair) ([]message.Entry, error)
}

func (s *shard) list(ctx context.Context, q ListQuery) (page ListPage, err error) {
	start, err := s.lookAtList(ctx, q)
	if err == nil && start.unlisted {
		if err = s.checker(q.Stream).listOldTexts(ctx); err == nil {
			start, err = s.lookAtList(ctx, q)
		}
	}
	if err != nil {
		return page, err
	}
	sources, from := start.sources, key(start.sources[0].prefix)
	if page.Scope = (message.Scope{Tally: start.newest.Tally, Forgotten: start.forgotten}); q.From == nil {
		page.Entries = start.first
	} else if at := slices.IndexFunc(sources, func(s listSource) bool { return bytes.HasPrefix(q.From, s.prefix) }); at >= 0 {
		sources, from = sources[at:], q.From
	} else {
		return page, message.ErrBusy // the page before came from another store
	}
	for read := 0; len(sources) > 0; {
		if read >= listRows || len(page.Entries) >= listRows {
			page.Next = from
			break
		}
		rows, err := s.db.Scan(ctx, from, sources[0].prefix.end(), pageRows)
		if err != nil {
			return page, err
		}
		for _, row := range rows {
			entries, err := sources[0].read(row)
			if err != nil {
				return page, err
			}
			page.Entries = append(page.Entries, entries...)
		}
		if read += len(rows); stoppedShort(rows, pageRows) {
			from = after(rows[len(rows)-1].Key)
		} else if sources = sources[1:]; len(sources) > 0 {
			from = sources[0].prefix
		}
	}
	page.Entries = slices.DeleteFunc(page.Entries, func(e message.Entry) bool { return !q.Wants(e) })
	q.Shown = message.SetOf(start.newest.Mark)
	end, err := s.lookAtList(ctx, q)
	page.Newest = end.newest
	return page, err
}

// listState is what a transaction has found of a stream's list.
type listState struct {
	newest    message.Standing
	unlisted  bool
	forgotten uint64
	// An entry moves only from first to a source, or from one source to a later one, so none is missed while it moves.
	first   []message.Entry
	sources []listSource
}

func (s *shard) lookAtList(ctx context.Context, q ListQuery) (listState, error) {
	return onStream(ctx, s, q.Stream, operation{looks: true, fromSource: true}, func(t *txn, stream *stream) (listState, error) {
		if stream.Banned {
			return listState{}, message.ErrBanned
		} else if !t.knows(stream, q.Shown) {
			return listState{}, message.ErrRecall
		}
		var old oldTexts
		if stream.Texts.Old > 0 {
			old, _ = load[oldTexts](t, archiveKey(stream, archivedOldTexts))
		}
		names, seals, id := t.names, t.seals, stream.id // which outlast the transaction
		text := func(hidden [16]byte, number uint64) message.Entry {
			return seals.textEntry(names.decipher(hidden), number, old)
		}
		file := func(attachment [16]byte, closed closedRecord) []message.Entry {
			if closed.Number == 0 || closed.Spoilt {
				return nil
			}
			return []message.Entry{{Item: message.Item{Kind: message.ItemFile, Number: closed.Number, Print: seals.filePrint(id, attachment, closed.Hash)}}}
		}
		state := listState{newest: stream.standing(), unlisted: stream.hasUnlistedTexts(), forgotten: old.Forgotten, first: old.entries()}
		if q.Places {
			places := t.lastPlaces(stream)
			state.first = append(state.first, places.entries()...)
		}
		for _, had := range stream.Texts.Newest {
			state.first = append(state.first, text(had.id, had.number))
		}
		state.sources = []listSource{
			{archiveKey(stream, archivedTexts), func(row kv.Pair) ([]message.Entry, error) {
				first, err := decode[numberRecord](row.Value)
				return []message.Entry{text(lastID(row.Key), first.Number)}, err
			}},
			{in(tableClosed).id(stream.alias), func(row kv.Pair) ([]message.Entry, error) {
				closed, err := decode[closedRecord](row.Value)
				return file(lastID(row.Key), closed), err
			}},
			{archiveKey(stream, archivedUploads), func(row kv.Pair) ([]message.Entry, error) {
				closed, err := decode[closedRecord](row.Value)
				return file(seals.decipher(lastID(row.Key)), closed), err
			}},
			{archiveKey(stream, archivedFiles), func(row kv.Pair) (entries []message.Entry, _ error) {
				files, err := decode[archiveRecord](row.Value)
				for _, old := range files { // whose ID is gone
					entries = append(entries, message.Entry{Item: message.Item{Kind: message.ItemFile, Number: old.Number}, Was: seals.printFrom(id, printStart{}, old.Content)})
				}
				return entries, err
			}},
		}
		return state, nil
	})
}

type listCall struct {
	query ListQuery
	page  ListPage
}

func (l *listCall) on(ctx context.Context, s *shard) (err error) {
	l.page, err = s.list(ctx, l.query)
	return err
}

func (*listCall) shape() route.Shape {
	return route.Shape{Class: route.Pages, Answer: message.ChunkSize, Firm: true}
}

func (l *listCall) request(c *codec) {
	c.array(l.query.Stream[:])
	characters(&l.query.Shown, c)
	numbers(c, &l.query.AfterMessage, &l.query.AfterFile)
	c.flags(&l.query.Places)
	c.cursor(&l.query.From)
}

func (l *listCall) answer(c *codec) {
	p := &l.page
	c.entries(&p.Entries)
	c.cursor(&p.Next)
	numbers(c, &p.Tally.LastMessage, &p.Tally.Messages, &p.Tally.Files, &p.Forgotten)
	c.standing(&p.Newest.Mark, &p.Newest.Tally)
}

// cursor handles a key, or nil.
func (c *codec) cursor(field *[]byte) {
	if c.bytes(field); c.reading {
		*field = append([]byte(nil), *field...)
	}
}

func (c *codec) entries(field *[]message.Entry) {
	var raw []byte
	for i := 0; !c.reading && i < len(*field); i++ {
		raw = (*field)[i].AppendTo(raw)
	}
	if c.bytes(&raw); c.reading {
		var err error
		*field, err = message.AppendEntries(nil, raw)
		c.damaged = c.damaged || err != nil
	}
}
