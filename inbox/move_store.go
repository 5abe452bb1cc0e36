package inbox

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
)

// Grow makes the stopped, lone inbox in dir one of three peers, which only restoring a backup undoes. The other two each get a copy
// of the folder without its store, set aside any store that they have, and fill themselves. If it is interrupted, it must be called again.
func Grow(ctx context.Context, dir string, peers []string) error {
	lone, err := LoadConfig(filepath.Join(dir, ConfigFile))
	switch {
	case err != nil:
		return err
	case lone.isReplicated():
		return errors.New("the inbox has peers already")
	case len(peers) != 3:
		return errors.New("an inbox grows to three machines; then add more with `lanternpost inbox peer add`")
	}
	grown := lone
	grown.Peers, grown.Shards = peers, max(1, lone.Shards)
	if grown, err = grown.complete(); err != nil {
		return err
	} else if err := lone.upgradeStore(ctx); err != nil {
		return err
	}
	word, err := grown.beginGrowing()
	if err != nil {
		return err
	}
	for shard := range grown.Shards {
		if err := replica.Convert(vfs.Default, grown.shardDir(shard), grownOrigin(word, shard), grown.Logger); err != nil && !errors.Is(err, replica.ErrConverted) {
			return err
		}
	}
	if err := grown.noteGrowing(word); err != nil {
		return err
	}
	lines, err := grown.foundPeers()
	if err != nil {
		return err
	}
	return grown.replaceSettings(lines, "peers", "shards", "heal_after")
}

// upgradeStore opens and reads a lone store, unless it has begun to grow.
func (c Config) upgradeStore(ctx context.Context) error {
	if exists(c.shardDir(0), embedded.ReplicaFolder) {
		return c.prepareStoreDir()
	} else if names, _ := embedded.FilesIn(vfs.Default, c.shardDir(0)); len(names) == 0 {
		return fmt.Errorf("%s holds no store", c.shardDir(0))
	}
	in, err := Open(ctx, c)
	if err != nil {
		return err
	}
	return errors.Join(in.refuseDamage(ctx), in.Close())
}

// refuseDamage reads the whole store, since no peer could be filled from one that has a damaged part.
func (in *Inbox) refuseDamage(ctx context.Context) error {
	var damaged []string
	for shard := range in.shards {
		var page store.BackupPage
		for number := uint64(0); !page.Last; number++ {
			encoded, err := in.store.Backup(ctx, shard, 1, number)
			if err == nil {
				page, err = store.ParseBackupPage(encoded)
			}
			if err != nil {
				return fmt.Errorf("the inbox has not grown, since its store cannot be read whole: %w", err)
			}
			damaged = append(damaged, page.LeftOut...)
		}
	}
	if damaged != nil {
		return fmt.Errorf("the inbox has not grown, since no peer could copy what is damaged; start it and delete that first, or if it is a table, restore an earlier backup:\n%s", strings.Join(slices.Compact(damaged), "\n"))
	}
	return nil
}

// replaceSettings takes some keys out of inbox.toml, and adds lines at its end. The rest stays as it was written.
func (c Config) replaceSettings(lines []byte, keys ...string) error {
	path := filepath.Join(c.Dir, ConfigFile)
	text, err := config.ReadText(path)
	if err != nil {
		return err
	}
	return config.WriteAtomic(path, append(withoutSettings(text, keys), lines...), 0o600)
}

func withoutSettings(text string, keys []string) []byte {
	var kept, setting []byte
	for line := range strings.Lines(text) {
		var parsed map[string]any
		if setting = append(setting, line...); toml.Unmarshal(setting, &parsed) != nil { // it has more lines
			continue
		}
		for key := range parsed {
			if slices.Contains(keys, strings.ToLower(key)) {
				setting = nil
			}
		}
		kept, setting = append(kept, setting...), nil
	}
	return append(kept, setting...)
}
