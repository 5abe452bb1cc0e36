package inbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
)

// The store that a restore sets aside knows what has been deleted, withdrawn, banned and posted since the backup.

const (
	// carryPrefix and a shard's number name a file in a restored store's folder. It has a store.Carry, until a start has done that.
	carryPrefix = "carry-"
	// spentFile is in the folder of an old store once its successor is in place. No later restore asks that store, whose deletions may have been undone.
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

// compareWithOld follows setOldAside. It leaves each of the draft's shards its carry, for which an exact restore reads no old store.
func (d *storeDraft) compareWithOld(ctx context.Context, exact bool) error {
	var all store.Carry
	compared, readable := map[int]*store.Comparison{}, 0
	lost, count, unsure := map[string][]byte{}, map[string]int{}, 0
	for shard := range max(1, d.Shards) {
		found := store.Comparison{Carry: d.carries[shard]}
		var newest string
		err := d.readShard(filepath.Join(d.Dir, storeDir), shard, func(restored kv.Reader) error {
			if !exact {
				newest = d.compareShard(ctx, shard, restored, &found)
			}
			return context.Cause(ctx)
		})
		if errors.Is(err, replica.ErrNoStore) { // it is on other machines
			continue
		} else if err != nil {
			return err
		}
		if compared[shard] = &found; newest != "" {
			readable++
		}
		for _, reply := range found.Lost {
			lost[newest], count[newest] = appendLostReply(lost[newest], reply), count[newest]+1
		}
		all.Add(found.Carry)
		unsure += found.Unsure
	}
	for shard, found := range compared {
		if len(lost) == 0 && readable == max(1, d.Shards) { // or else a service may need a message again, to answer it again
			found.KeepProgress()
		}
		if err := config.WriteAtomic(carryFile(filepath.Join(d.Dir, storeDir), shard), found.Encode(), 0o600); err != nil {
			return err
		}
	}
	for aside, text := range lost {
		if err := config.WriteAtomic(filepath.Join(aside, lostRepliesFile), text, 0o600); err != nil {
			return err
		}
		d.Logger.Warn("replies that were posted since the backup had not arrived, and are lost; post them again", "count", count[aside],
			"list", filepath.Join(storeDir, filepath.Base(aside), lostRepliesFile))
	}
	if messages, replies, bans := all.Count(); messages+replies+bans > 0 {
		d.Logger.Warn("what was deleted, withdrawn or banned since the backup stays so; to undo that, restore again with --exact", "messages", messages, "replies", replies, "bans", bans)
	}
	if unsure > 0 {
		d.Logger.Warn("the old store does not show what became of all that some streams held, so anything that was deleted from those may be back", "streams", unsure)
	}
	return nil
}

// compareShard returns the folder of the store that is being replaced, if it could read that.
func (d *storeDraft) compareShard(ctx context.Context, shard int, restored kv.Reader, found *store.Comparison) (read string) {
	aside := d.atHome().replacedStore()
	if aside == "" {
		return ""
	} else if undone, err := readCarry(aside, shard); err == nil { // that store was restored too, and has not served since
		found.Add(undone)
		return ""
	}
	err := d.readShard(aside, shard, func(old kv.Reader) error {
		read = aside
		return found.Against(ctx, restored, old)
	})
	if err != nil && !errors.Is(err, replica.ErrNoStore) && ctx.Err() == nil {
		d.Logger.Warn("the old store cannot be read whole, so deletions, withdrawals and bans may be undone, and replies lost unnamed", "shard", shard+1, "error", err)
	}
	return read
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

// carryOver keeps this process from serving a restored shard until its carry is done. A lone inbox waits for that here.
func (in *Inbox) carryOver(c Config) {
	var held sync.WaitGroup
	folder := filepath.Join(c.Dir, storeDir)
	for shard := range in.shards {
		if c.Postgres == "" && exists(carryFile(folder, shard)) {
			release := in.store.HoldBack(shard)
			held.Add(1)
			in.working.Go(func() { in.carryShard(folder, shard, sync.OnceFunc(func() { release(); held.Done() })) })
		}
	}
	if in.replicas == nil {
		held.Wait()
	}
}

// carryShard tries until it succeeds. It lets the shard serve meanwhile, unless that only lacks a leader.
func (in *Inbox) carryShard(folder string, shard int, release func()) {
	defer release()
	warnings := rate.Sometimes{Interval: warnInterval}
	for again := true; again; again = pause.For(in.ctx, openPause) {
		carry, err := readCarry(folder, shard)
		if errors.Is(err, fs.ErrNotExist) {
			return
		} else if err == nil {
			err = in.store.CarryOver(in.ctx, shard, carry)
		}
		if err == nil {
			err = errors.Join(config.Erase(carryFile(folder, shard)), config.SyncDir(folder))
		}
		if err == nil {
			return
		} else if !errors.Is(err, kv.ErrUnavailable) && in.ctx.Err() == nil {
			release()
			warnings.Do(func() {
				in.logger.Error("could not yet delete, withdraw and ban again what the restore has brought back", "file", carryFile(storeDir, shard), "error", err)
			})
		}
	}
}
