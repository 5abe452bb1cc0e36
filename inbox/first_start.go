package inbox

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/base/config"
)

// firstSign is in a shard's folder from a machine's first start until the shard has had a leader.
// A shard begins empty only if all three of its machines have one, or the operator has given it up.
const firstSign = "FIRST-START"

// forgetRemovedStore makes this a first start if the store's very folder is gone, which is how an operator begins anew.
// A disk that is lost or not mounted leaves an empty folder, or a link.
func (c Config) forgetRemovedStore() error {
	if _, err := os.Lstat(filepath.Join(c.Dir, storeDir)); !errors.Is(err, fs.ErrNotExist) || exists(c.Dir, mountedFile) {
		return nil
	}
	return os.RemoveAll(filepath.Join(c.Dir, usedFile))
}

// settleAs notes which peer this is, and whether nothing shows that the inbox has had a store.
func (c Config) settleAs(place int) (err error) {
	first := !exists(c.Dir, peerFile) && !exists(c.Dir, grownFile) && !exists(c.Dir, usedFile) && !c.inAnyShard(embedded.ReplicaFolder)
	for shard, places := range replica.Place(len(c.Peers), c.Shards) {
		if err == nil && first && slices.Contains(places[:], place) {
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

// noteBegun marks the folder as used only once all its shards have begun, or a copy of it would keep the others from beginning.
func (c Config) noteBegun(shard int) {
	for _, sign := range []string{firstSign, emptySign} {
		if os.Remove(filepath.Join(c.shardDir(shard), sign)) == nil { // there is seldom one
			_ = config.SyncDir(c.shardDir(shard)) // or else it goes at the next start
		}
	}
	if !c.inAnyShard(firstSign) {
		c.noteUse()
	}
}
