package inbox

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
)

// A lone inbox's restore keeps the bans of the store that it replaces. A replica's cannot, since it may have missed a lifting.

// bansFile is in a restored store's folder, until a start has set the bans that it lists.
const bansFile = carryPrefix + "bans"

func readBans(storeFolder string) (banned []StreamID, _ error) {
	text, err := os.ReadFile(filepath.Join(storeFolder, bansFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(text, &banned)
	}
	return banned, err
}

// leaveBans follows setOldAside.
func (d *storeDraft) leaveBans(ctx context.Context) error {
	aside := d.atHome().replacedStore()
	if aside == "" || d.isReplicated() {
		return nil
	}
	banned, unread := readBans(aside) // if that store has never run
	for shard := range max(1, d.Shards) {
		if err := d.readShard(aside, shard, func(old kv.Reader) error {
			found, err := store.BannedIn(ctx, old)
			banned = append(banned, found...)
			return err
		}); !errors.Is(err, replica.ErrNoStore) {
			unread = errors.Join(unread, err)
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if unread != nil {
		d.Logger.Warn("the old store cannot be read whole, so repeat the bans that you have set since the backup", "error", unread)
	}
	if banned == nil {
		return nil
	}
	text, _ := json.Marshal(banned) // an ID has a text form
	return config.WriteAtomic(filepath.Join(d.Dir, storeDir, bansFile), text, 0o600)
}

// repeatBans comes before the inbox serves. Only a failed start leaves the file, so no later one undoes a lifting.
func (in *Inbox) repeatBans(c Config) error {
	folder := filepath.Join(c.Dir, storeDir)
	if in.replicas != nil || !exists(folder, bansFile) {
		return nil
	}
	banned, err := readBans(folder)
	if err != nil {
		return err
	}
	for _, stream := range banned {
		// A stream that has ended, or whose record is damaged, is not served anyway.
		if err := in.store.Ban(in.ctx, stream, true); err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, kv.ErrDamaged) {
			return err
		}
	}
	return errors.Join(os.Remove(filepath.Join(folder, bansFile)), config.SyncDir(folder))
}
