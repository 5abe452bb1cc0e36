package inbox

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/base/config"
)

// firstSign is in a shard's folder from a machine's first start until the shard has had a leader.
// A shard begins empty only if all three of its machines have one, or the operator has given it up.
const firstSign = "FIRST-START"

// bareWord is in usedFile from a stop at which the machine's replicas held nothing to lose, until one has a leader again.
const bareWord = "bare"

func (c Config) noteBare() {
	if word, err := c.readWord(usedFile); err == nil && word == "" {
		_ = c.keepLine(usedFile, bareWord) // or else the store is awaited like any other
	}
}

// forgetBareStore makes this a first start if the store held nothing, and its very folder is gone.
// A disk that is lost or not mounted leaves an empty folder, or a link.
func (c Config) forgetBareStore() error {
	if word, _ := c.readWord(usedFile); word != bareWord { // as when it cannot be read
		return nil
	} else if _, err := os.Lstat(filepath.Join(c.Dir, storeDir)); !errors.Is(err, fs.ErrNotExist) || exists(c.Dir, mountedFile) {
		return nil
	}
	return os.RemoveAll(filepath.Join(c.Dir, usedFile))
}

// settleAs notes which peer this is, and whether nothing shows that the inbox has had a store.
func (c Config) settleAs(place int) (err error) {
	first := !exists(c.Dir, peerFile) && !exists(c.Dir, grownFile) && !c.wasUsed(place) && !c.inAnyShard(embedded.ReplicaFolder)
	for shard, places := range replica.Place(len(c.Peers), c.Shards) {
		if err == nil && slices.Contains(places[:], place) && (first || !c.wasUsed(place) && replica.AwaitsFirstLeader(vfs.Default, c.shardDir(shard), shard)) {
			err = config.WriteAtomic(filepath.Join(c.shardDir(shard), firstSign), nil, 0o600)
		}
	}
	if err != nil {
		return err
	}
	return c.keepPeer(place)
}

func (c Config) inAnyShard(name string) bool {
	for shard := range c.Shards {
		if exists(c.shardDir(shard), name) {
			return true
		}
	}
	return false
}

func (c Config) pasts() map[int]core.Past {
	pasts := map[int]core.Past{}
	for shard := range c.Shards {
		if c.mayBeginEmpty(shard) {
			pasts[shard] = core.GivenUp
		} else if !exists(c.shardDir(shard), firstSign) {
			pasts[shard] = core.HadStore
		}
	}
	return pasts
}

// wasUsed reports whether the folder's usedFile speaks for a peer. One that has a number speaks only for that one.
func (c Config) wasUsed(place int) bool {
	only, _ := c.readWord(usedFile) // one that cannot be read speaks for all
	return exists(c.Dir, usedFile) && (only == "" || only == bareWord || only == strconv.Itoa(place+1))
}

// onBegun returns what marks the folder as used, once all its shards have begun. After a first start, shards
// elsewhere may still wait for machines that get a copy of this folder, so the mark then speaks only for this one.
func (c Config) onBegun(place int) func(shard int) {
	only := ""
	if len(c.Peers) > 3 && c.inAnyShard(firstSign) {
		only = strconv.Itoa(place + 1)
	}
	return func(shard int) {
		for _, sign := range []string{firstSign, emptySign} {
			if os.Remove(filepath.Join(c.shardDir(shard), sign)) == nil { // there is seldom one
				_ = config.SyncDir(c.shardDir(shard)) // or else it goes at the next start
			}
		}
		if !c.inAnyShard(firstSign) {
			_ = c.keepLine(usedFile, only) // likewise
		}
	}
}
