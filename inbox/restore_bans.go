package inbox

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
)

// A lone inbox's restore keeps the bans of a later store that was moved aside. A replica's cannot, since it may have missed a lifting.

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

func (d *storeDraft) leaveBans(banned []StreamID) error {
	if banned == nil || d.isReplicated() {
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
		if err := in.store.Ban(in.ctx, stream, true); err != nil && !errors.Is(err, ErrNotFound) && !kv.IsLasting(err) {
			return err
		}
	}
	return errors.Join(os.Remove(filepath.Join(folder, bansFile)), config.SyncDir(folder))
}
