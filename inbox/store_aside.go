package inbox

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
)

// movingAside is within the store's folder, until it has the whole old store.
const movingAside = "old.moving"

// StoresAside returns the folders of old stores: those within store/, and those beside it whose names begin like its own.
// They keep their texts until they are deleted.
func (c Config) StoresAside() (folders []string) {
	for _, pattern := range []string{storeDir + "?*", storeDir + "/*"} {
		names, _ := fs.Glob(os.DirFS(c.Dir), pattern) // the pattern is sound
		for _, name := range names {
			folder := filepath.Join(c.Dir, name)
			if info, err := os.Stat(folder); err != nil || !info.IsDir() { // to open a store's LOCK would unlock it
				continue
			}
			own := append(shardsIn(filepath.Dir(folder)), embedded.ReplicaFolder)
			if parts, _ := partsOfStore(folder); len(parts) > 0 && !slices.Contains(own, filepath.Base(name)) {
				folders = append(folders, folder)
			}
		}
	}
	return folders
}

func (c Config) warnOfStoresAside() {
	for _, aside := range c.StoresAside() {
		c.Logger.Warn("a store that was set aside still holds its texts; delete it once the inbox has what you expect", "folder", c.within(aside))
	}
}

// within returns a path as it is from the inbox's folder, since logs hold no others.
func (c Config) within(path string) string {
	short, _ := filepath.Rel(c.Dir, path) // it was made from that folder
	return short
}

// setOldAside moves all that the inbox's folder has of a store into a new folder within store/.
func (d *storeDraft) setOldAside() error {
	dir := filepath.Join(d.home, storeDir)
	moving := filepath.Join(dir, movingAside)
	d.unlock(1) // not every system moves a folder with an open file
	if old, err := partsOfStore(dir); err != nil || len(old) == 0 && !exists(moving) {
		return err
	} else if err := config.MakeDir(moving); err != nil {
		return err
	} else if err := moveStore(dir, moving); err != nil {
		return err
	}
	aside, err := os.MkdirTemp(dir, "old-")
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(aside), os.Rename(moving, aside), config.SyncDir(dir))
}

// learnFromStoresAside takes what a restore would otherwise undo unseen from each old store that is no earlier than the backup.
func (d *storeDraft) learnFromStoresAside(ctx context.Context) error {
	var banned []StreamID
	for _, aside := range d.atHome().StoresAside() {
		var lost []store.LostReply
		var unread error
		superseded := false
		for shard := range max(1, d.Shards) {
			err := d.readShard(aside, shard, func(old kv.Reader) error {
				return d.readShard(filepath.Join(d.Dir, storeDir), shard, func(restored kv.Reader) error {
					if later, err := store.IsNoEarlier(ctx, old, restored); !later {
						return err
					}
					bans, bansErr := store.BannedIn(ctx, old)
					replies, repliesErr := d.carries[shard].LostReplies(ctx, restored, old)
					banned, lost, superseded = append(banned, bans...), append(lost, replies...), true
					return errors.Join(bansErr, repliesErr)
				})
			})
			if !errors.Is(err, replica.ErrNoStore) {
				unread = errors.Join(unread, err)
			}
		}
		if superseded { // it may have been restored itself, and never have run
			pending, err := readBans(aside)
			banned, unread = append(banned, pending...), errors.Join(unread, err)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if unread != nil {
			d.Logger.Warn("an old store cannot be read whole, so repeat the bans and the replies since the backup", "folder", d.atHome().within(aside), "error", unread)
		}
		if err := d.listLostReplies(aside, lost); err != nil {
			return err
		}
	}
	return d.leaveBans(banned)
}

func (d *storeDraft) readShard(storeFolder string, shard int, look func(kv.Reader) error) error {
	if d.Shards > 1 {
		storeFolder = filepath.Join(storeFolder, filepath.Base(d.shardDir(shard)))
	}
	return replica.ReadStopped(vfs.Default, storeFolder, d.budget().store/2, d.Logger, look)
}
