package inbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/config"
)

// A restore tells of two losses that no source would notice: later replies, and bodies that its backup has left out.

const (
	// carryPrefix and a shard's number name a file in a restored store's folder. It has a store.Carry, until a start has done that.
	carryPrefix = "carry-"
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

func (d *storeDraft) listLostReplies(aside string, lost []store.LostReply) error {
	if lost == nil {
		return nil
	}
	var text []byte
	for _, reply := range lost {
		text = appendLostReply(text, reply)
	}
	list := filepath.Join(aside, lostRepliesFile)
	d.Logger.Warn("replies that the backup lacks had not arrived, and are lost; post them again, unless you have withdrawn them", "count", len(lost), "list", d.atHome().within(list))
	return config.WriteAtomic(list, text, 0o600)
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
