package store

import (
	"bytes"
	"context"
	"slices"
	"time"

	"lanternpost/internal/message"
)

// Summary describes a stream.
type Summary struct {
	ID           message.StreamID `json:"id"`
	Messages     int64            `json:"messages"`      // held now, attachments included
	Bytes        int64            `json:"bytes"`         // of its messages and replies
	ReplyBytes   int64            `json:"reply_bytes"`   // of those, the replies', which have a quota of their own
	Replies      uint64           `json:"replies"`       // ever made
	RepliesTaken uint64           `json:"replies_taken"` // the last that the source's application has stored, or stored word of
	// RepliesReceived counts those that have FateTaken.
	RepliesReceived uint64    `json:"replies_received"`
	KeysForgotten   uint64    `json:"keys_forgotten"` // at most how many of its replies' keys count as new if they come again without a serial
	Lost            uint64    `json:"lost"`           // messages that a restore took, by their source's word
	Active          time.Time `json:"active"`         // of the newest message held, or zero
	Newest          Place     `json:"newest"`         // the place of that message, or zero
	Expires         time.Time `json:"expires"`
	Banned          bool      `json:"banned"`
}

// Streams returns the next streams in the order of their IDs.
func (store *Store) Streams(ctx context.Context, last message.StreamID, limit int) ([]Summary, error) {
	parts := make([][]Summary, store.count)
	if err := together(store.count, func(i int) error {
		call := streamsCall{last: last, limit: limit}
		err := store.do(ctx, i, &call)
		parts[i] = call.streams
		return err
	}); err != nil {
		return nil, err
	}
	all := slices.Concat(parts...)
	slices.SortFunc(all, func(a, b Summary) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return all[:min(len(all), limit)], nil
}

func (s *shard) streams(ctx context.Context, last message.StreamID, limit int) (summaries []Summary, _ error) {
	for from := after(rosterKey(last)); len(summaries) < limit; {
		roster, err := s.db.Scan(ctx, from, in(tableRoster).end(), max(limit, deleteStep))
		if len(roster) == 0 {
			return summaries, err
		}
		from = after(roster[len(roster)-1].Key)
		op, ids := operation{looks: true}, make([]message.StreamID, len(roster))
		for i, pair := range roster {
			ids[i] = message.StreamID(pair.Key[1:])
		}
		page, err := transact(ctx, s.lane, op, func(t *txn) (page []Summary, _ error) {
			for _, id := range ids {
				if r := t.stream(id); r.exists() {
					page = append(page, Summary{
						r.id, r.Entries, r.Sent.Bytes + r.Received.Bytes, r.Received.Bytes, r.Replies.Count, r.Kept, t.repliesReceived(r), t.keysForgotten(r), r.Lost,
						timeOf(r.newestEntry().Time), r.newestEntry().Place, r.Expiry.Start(), r.Banned,
					})
				}
			}
			return page, nil
		})
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, page...)
	}
	return summaries[:limit], nil
}
