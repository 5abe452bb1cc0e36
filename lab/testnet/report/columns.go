package report

import (
	"errors"
	"maps"
	"reflect"
	"slices"

	"lanternpost/lab/history"
)

// stored is a record as it is saved. Nearly every view of a stream is just a few counts, and those compress far better in columns.
type stored struct {
	*Record
	Clients, Services columns
}

// columns holds the views whose runs all count from 1 without a gap.
type columns struct {
	IDs                           []history.StreamID // each less the one before it
	Messages, Unanswered, Replies []uint32
}

type counts struct{ messages, unanswered, replies uint32 }

func upTo(n uint32) history.Runs {
	if n == 0 {
		return nil
	}
	return history.Runs{{1, n}}
}

func (c counts) client() *history.ClientView {
	return &history.ClientView{Sent: upTo(c.messages), Saved: upTo(c.messages - c.unanswered), Received: upTo(c.replies)}
}

func (c counts) service() *history.ServiceView {
	return &history.ServiceView{Stored: upTo(c.messages), Replied: upTo(c.replies)}
}

func store(r Record) (s stored) {
	s.Clients, r.Streams.Clients = pack(r.Streams.Clients, counts.client, func(v *history.ClientView) counts {
		return counts{uint32(v.Sent.Len()), uint32(v.Sent.Len() - v.Saved.Len()), uint32(v.Received.Len())}
	})
	s.Services, r.Streams.Services = pack(r.Streams.Services, counts.service, func(v *history.ServiceView) counts {
		return counts{messages: uint32(v.Stored.Len()), replies: uint32(v.Replied.Len())}
	})
	s.Record = &r
	return s
}

// restore puts the columns back into the record.
func (s stored) restore() error {
	return errors.Join(unpack(s.Clients, counts.client, s.Streams.Clients), unpack(s.Services, counts.service, s.Streams.Services))
}

// pack takes only the views that their counts give back exactly, and returns the rest.
func pack[V any](views map[history.StreamID]V, view func(counts) V, count func(V) counts) (c columns, rest map[history.StreamID]V) {
	rest = map[history.StreamID]V{}
	var before history.StreamID
	for _, id := range slices.Sorted(maps.Keys(views)) {
		n := count(views[id])
		if !reflect.DeepEqual(view(n), views[id]) {
			rest[id] = views[id]
			continue
		}
		c.IDs, before = append(c.IDs, id-before), id
		c.Messages, c.Unanswered, c.Replies = append(c.Messages, n.messages), append(c.Unanswered, n.unanswered), append(c.Replies, n.replies)
	}
	return c, rest
}

func unpack[V any](c columns, view func(counts) V, views map[history.StreamID]V) error {
	if n := len(c.IDs); views == nil || len(c.Messages) != n || len(c.Unanswered) != n || len(c.Replies) != n {
		return errors.New("its streams are damaged")
	}
	var id history.StreamID
	for i, step := range c.IDs {
		id += step
		views[id] = view(counts{c.Messages[i], c.Unanswered[i], c.Replies[i]})
	}
	return nil
}
