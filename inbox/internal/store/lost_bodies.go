package store

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/base/kv"
)

// lostAtOnce bodies are given up side by side, so that they share commits.
const lostAtOnce = 64

// FindLostBodies reads all that sources have sent in pieces to a lone store's shard, and tells them of what it cannot.
// Otherwise they would hear of that only if it were read before it was deleted.
func (store *Store) FindLostBodies(ctx context.Context, index int) error {
	s := store.shards[index]
	var losing errgroup.Group
	losing.SetLimit(lostAtOnce)
	ifUnreadable := func(body content, giveUp func() error) {
		losing.Go(func() error {
			if unreadable, err := s.checker(nobody).isUnreadable(body); !unreadable {
				return err
			}
			return giveUp()
		})
	}
	entries := s.checker(nobody).eachRow(ctx, in(tableLog), in(tableLog).end(), func(row kv.Pair) {
		if entry, err := decode[entryRecord](row.Value); err == nil && entry.Body != (BodyID{}) && !entry.GivenUp {
			ifUnreadable(entry.content, func() error { return s.lose(ctx, entry.at(Place(lastNumber(row.Key))), 0, false) })
		}
	})
	uploads := s.checker(nobody).eachRow(ctx, in(tableUpload), in(tableUpload).end(), func(row kv.Pair) {
		if upload, err := decode[uploadRecord](row.Value); err == nil {
			ifUnreadable(content{Body: upload.Body, Size: upload.Received}, func() error { return s.restartUpload(ctx, row.Key, upload.Body) })
		}
	})
	return cmp.Or(losing.Wait(), entries, uploads)
}
