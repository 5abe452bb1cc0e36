package store

import (
	"context"

	"lanternpost/internal/base/kv"
)

// beginUpgradeInPlace notes what is left to do for a store whose rows can stay. It shares a transaction with the new header.
func (t *txn) beginUpgradeInPlace(from uint8) {
	if from <= oldestInPlace {
		t.put(in(tableUnlisted), []byte{1})
	}
	t.put(in(tableUntidy), in(untidyTables[0]))
}

// ChangeIDs gives each held message whose ID is among the keys the ID beside that. It needs every database.
func (store *Store) ChangeIDs(ctx context.Context, ids map[MessageID]MessageID) error {
	return store.inAll(func(_ int, s *shard) error {
		return unlessDamage(s.each(ctx, in(tableLog), in(tableLog).end(), func(pair kv.Pair) (task, error) {
			found, err := decode[entryRecord](pair.Value)
			id := ids[found.ID]
			if err != nil || id == (MessageID{}) {
				return task{}, err
			}
			return s.entryTask(pair.Key, found, func(t *txn, _ Place) {
				if entry, _ := load[entryRecord](t, pair.Key); entry.ID == found.ID {
					entry.ID = id
					t.save(pair.Key, &entry)
				}
			}), nil
		}))
	})
}
