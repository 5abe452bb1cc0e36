package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
)

// A text that an earlier release saved has an ID by its cursor. If a restore loses it and its source sends it again, it
// gets an ID by its hash. So a file beside the ledger pairs the two before the first is given out, and the first stays.

// maxOldIDs is how many of the newest pairs are kept, and pairSize the bytes of each.
const maxOldIDs, pairSize = 1 << 16, 2 * len(MessageID{})

type oldIDs struct {
	mu    sync.Mutex
	given map[MessageID]MessageID // by the ID from the hash
	file  fs.FileInfo             // as it was when it was last read
}

func (l *ledger) oldIDsPath() string { return l.path + ".ids" }

// oldIDs returns the pairs that any process of the folder has written.
func (l *ledger) oldIDs() map[MessageID]MessageID {
	o := &l.old
	o.mu.Lock()
	defer o.mu.Unlock()
	file, err := os.Stat(l.oldIDsPath())
	if err != nil || l.path == "" || os.SameFile(file, o.file) && file.Size() == o.file.Size() && file.ModTime().Equal(o.file.ModTime()) {
		return o.given
	}
	pairs, err := config.ReadFile(l.oldIDsPath())
	l.warn(err)
	o.given, o.file = map[MessageID]MessageID{}, file
	for pair := range slices.Chunk(pairs[:len(pairs)-len(pairs)%pairSize], pairSize) {
		o.given[MessageID(pair)] = MessageID(pair[pairSize/2:])
	}
	return o.given
}

// keepOldIDs gives the entries that were saved again the IDs that they had.
func (l *ledger) keepOldIDs(entries []Entry) []Entry {
	old := l.oldIDs()
	for i, entry := range entries {
		if given, found := old[entry.ID]; found {
			entries[i].ID = given
		}
	}
	return entries
}

// pairOldIDs comes before a page leaves. A text whose hash is forgotten is too old to be sent again.
func (store *Store) pairOldIDs(ctx context.Context, page []Entry) error {
	l := store.log.ledger
	old := map[*shard][]Entry{}
	for _, entry := range page {
		if entry.byCursor && entry.Number != 0 && l.path != "" {
			old[store.of(entry.Stream)] = append(old[store.of(entry.Stream)], entry)
		}
	}
	var pairs []byte
	for s, entries := range old {
		given := l.oldIDs()
		more, err := transact(ctx, s.onlooker, operation{looks: true}, func(t *txn) (pairs []byte, _ error) {
			for _, entry := range entries {
				position := t.messages(t.stream(entry.Stream)).position(entry.Number)
				byHash := newMessageID(entry.Stream, [16]byte{}, position)
				if _, paired := given[byHash]; !paired && position.Hash != [16]byte{} {
					pairs = append(append(pairs, byHash[:]...), entry.ID[:]...)
				}
			}
			return pairs, nil
		})
		if pairs = append(pairs, more...); err != nil && !errors.Is(err, kv.ErrDamaged) { // the read does not need the hashes
			return err
		}
	}
	if len(pairs) > 0 {
		l.locked(func() error {
			return config.UpdateSecret(l.oldIDsPath(), func(before []byte) ([]byte, error) {
				all := append(before[:len(before)-len(before)%pairSize], pairs...)
				return all[max(0, len(all)-maxOldIDs*pairSize):], nil
			})
		})
	}
	return nil
}
