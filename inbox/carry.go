package inbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
)

// A restore tells of two losses that no source would notice: later replies, and bodies that its backup has left out.

const (
	// carryPrefix and a shard's number name a file in a restored store's folder. It has a store.Carry, until a start has done that.
	carryPrefix = "carry-"
	// spentFile is in the folder of an old store once its successor is in place. No later restore asks that store.
	spentFile = "SUPERSEDED"
	// lostRepliesFile is in the folder of the old store that holds them.
	lostRepliesFile = "lost-replies.txt"
)

func carryFile(storeFolder string, shard int) string {
	return filepath.Join(storeFolder, fmt.Sprint(carryPrefix, shard+1))
}

func readCarry(storeFolder string, shard int) (store.Carry, error) {
	encoded, err := os.ReadFile(carryFile(storeFolder, shard))
	if err != nil {
		return store.Carry{}, err
	}
	return store.ParseCarry(encoded)
}

func (d *storeDraft) leaveCarries() (err error) {
	for shard, carry := range d.carries {
		if encoded := carry.Encode(); encoded != nil {
			err = errors.Join(err, config.WriteAtomic(carryFile(filepath.Join(d.Dir, storeDir), shard), encoded, 0o600))
		}
	}
	return err
}

// listLostReplies follows setOldAside.
func (d *storeDraft) listLostReplies(ctx context.Context) error {
	var text []byte
	aside, count := d.atHome().replacedStore(), 0
	for shard := 0; shard < max(1, d.Shards) && aside != ""; shard++ {
		err := d.readShard(aside, shard, func(old kv.Reader) error {
			return d.readShard(filepath.Join(d.Dir, storeDir), shard, func(restored kv.Reader) error {
				lost, err := d.carries[shard].LostReplies(ctx, restored, old)
				for _, reply := range lost {
					text, count = appendLostReply(text, reply), count+1
				}
				return err
			})
		})
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil && !errors.Is(err, replica.ErrNoStore) {
			d.Logger.Warn("the old store cannot be read whole, so replies may be lost unnamed", "shard", shard+1, "error", err)
		}
	}
	if count == 0 {
		return nil
	}
	d.Logger.Warn("replies that the backup lacks had not arrived, and are lost; post them again, unless you have withdrawn them", "count", count,
		"list", filepath.Join(storeDir, filepath.Base(aside), lostRepliesFile))
	return config.WriteAtomic(filepath.Join(aside, lostRepliesFile), text, 0o600)
}

// replacedStore returns the folder that this restore, or an interrupted run of it, has set aside, if any.
func (c Config) replacedStore() string {
	if folders := c.newestAside(); len(folders) > 0 && !exists(folders[0], spentFile) {
		return folders[0]
	}
	return ""
}

func (d *storeDraft) readShard(storeFolder string, shard int, look func(kv.Reader) error) error {
	if d.Shards > 1 {
		storeFolder = filepath.Join(storeFolder, filepath.Base(d.shardDir(shard)))
	}
	return replica.ReadStopped(vfs.Default, storeFolder, d.budget().store/2, d.Logger, look)
}

func appendLostReply(text []byte, reply store.LostReply) []byte {
	kind := "text"
	if reply.File {
		kind = "file"
	}
	return fmt.Appendf(text, "%s %s %s %s %d %q\n", reply.Stream, reply.Ref(), reply.Time.UTC().Format(time.RFC3339), kind, reply.Size, reply.Body)
}

// carryOver does each restored shard's carry, and tries until it succeeds. A lone inbox makes its first try before it serves.
func (in *Inbox) carryOver(c Config) {
	folder := filepath.Join(c.Dir, storeDir)
	for shard := range in.shards {
		if !exists(carryFile(folder, shard)) || in.replicas == nil && in.carryShard(folder, shard) == nil {
			continue
		}
		in.working.Go(func() {
			warnings := rate.Sometimes{Interval: warnInterval}
			for err := in.carryShard(folder, shard); err != nil && pause.For(in.ctx, openPause); err = in.carryShard(folder, shard) {
				warnings.Do(func() {
					in.logger.Warn("could not yet tell the sources of what the restored backup lacks", "error", err)
				})
			}
		})
	}
}

func (in *Inbox) carryShard(folder string, shard int) error {
	carry, err := readCarry(folder, shard)
	if err != nil {
		return err
	} else if err := in.store.CarryOver(in.ctx, shard, carry); err != nil {
		return err
	}
	return os.Remove(carryFile(folder, shard))
}
