package inbox

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
)

const (
	// grownFile has a word that Grow draws, and goes to the other machines with the folder. It says that the grown store is the only one.
	grownFile = "store.grown"
	// grownCopy has the same word beside replicas that have been made since.
	grownCopy = storeDir + "/grown"
)

// grownOrigin is that of a shard which has grown under a word.
func grownOrigin(word string, shard int) uint64 {
	digest := sha256.Sum256([]byte(word))
	return binary.BigEndian.Uint64(digest[:]) + uint64(shard)
}

// beginGrowing returns a new word, or that of a try which was interrupted.
func (c Config) beginGrowing() (string, error) {
	word, err := c.readWord(grownCopy)
	if err != nil || word != "" && exists(c.shardDir(0), embedded.ReplicaFolder) {
		return word, err
	}
	word = rand.Text()
	return word, c.keepLine(grownCopy, word)
}

// noteGrowing cuts off the machines of any earlier growing, which have the old peers' key and an old store.
func (c Config) noteGrowing(word string) error {
	return errors.Join(c.beginChart(), c.keepLine(grownFile, word), os.RemoveAll(filepath.Join(c.Dir, peersKeyFile)))
}

// holdsGrown reports whether the replicas themselves show that they have grown under a word.
func (c Config) holdsGrown(word string) bool {
	for shard := range c.Shards {
		if origin, err := replica.ReadOrigin(vfs.Default, c.shardDir(shard)); err == nil && origin == grownOrigin(word, shard) {
			return true
		}
	}
	return false
}

// hasGrownChart reports whether the folder's map names a shard that has grown under a word.
func (c Config) hasGrownChart(word string) bool {
	kept, _ := c.readChart(mapFile) // one that cannot be read names none
	for shard, origin := range kept.Origins {
		if origin == grownOrigin(word, shard) {
			return true
		}
	}
	return false
}

// readWord returns "" for a file that is missing.
func (c Config) readWord(name string) (string, error) {
	text, err := config.ReadText(filepath.Join(c.Dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimSpace(text), err
}

// setOutgrownAside makes way for the grown store on a machine that still has an earlier one. Two such would outvote it.
func (c Config) setOutgrownAside() error {
	word, err := c.readWord(grownFile)
	kept, unread := c.readWord(grownCopy)
	if err := errors.Join(err, unread); err != nil || word == "" || word == kept {
		return err
	} else if c.holdsGrown(word) {
		return c.keepLine(grownCopy, word)
	}
	empty, err := c.draftStore()
	if err != nil {
		return err
	}
	defer empty.discard()
	if old, _ := partsOfStore(filepath.Join(c.Dir, storeDir)); len(old) > 0 && !c.hasGrownChart(word) { // an earlier release's grow left the old map in place
		err = c.beginChart()
	}
	if err := errors.Join(err, empty.setOldAside()); err != nil {
		return err
	} else if err := os.RemoveAll(filepath.Join(c.Dir, peerFile)); err != nil {
		return err
	}
	return c.keepLine(grownCopy, word)
}

// forgetGrowing comes before a restore, whose store is later than the grown one.
func (c Config) forgetGrowing() error {
	word, err := c.readWord(grownFile)
	if err != nil || word == "" {
		return err
	} else if err := c.keepLine(grownCopy, word); err != nil {
		return err
	}
	return errors.Join(os.Remove(filepath.Join(c.Dir, grownFile)), config.SyncDir(c.Dir))
}
