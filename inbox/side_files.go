package inbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/config"
)

// oldIDsFile pairs the ID that a text gets from its hash with the one under which an earlier release gave it out.
const oldIDsFile = "cursors.json.ids"

// sideFiles are what an earlier release kept in the folder beside the store.
var sideFiles = []string{"cursors.json", "cursors.json.replies", "cursors.json.stamp", "cursors.json.unread", oldIDsFile, "database.last", "database.sealed"}

// retireSideFiles comes before a process serves. It moves the IDs into the store, and then erases the files.
func (c Config) retireSideFiles(ctx context.Context, into *store.Store) error {
	if err := importOldIDs(ctx, filepath.Join(c.Dir, oldIDsFile), into); err != nil {
		return fmt.Errorf("moving the messages' IDs from %s into the store: %w", oldIDsFile, err)
	}
	for _, name := range sideFiles {
		path := filepath.Join(c.Dir, name)
		if _, err := os.Lstat(path); err != nil {
			continue
		} else if err := config.Erase(path); err != nil {
			c.Logger.Warn("could not erase a file that only an earlier release used", "file", name, "error", err)
		}
	}
	return nil
}

func importOldIDs(ctx context.Context, path string, into *store.Store) error {
	const idSize = len(MessageID{})
	pairs, err := config.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	given := map[MessageID]MessageID{}
	for pair := range slices.Chunk(pairs[:len(pairs)-len(pairs)%(2*idSize)], 2*idSize) {
		given[MessageID(pair)] = MessageID(pair[idSize:])
	}
	return into.ChangeIDs(ctx, given)
}
