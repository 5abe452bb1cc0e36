package inbox

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"lanternpost/internal/base/config"
)

const (
	// grownFile has a word that Grow draws, and goes to the other machines with the folder. It says that the grown store is the only one.
	grownFile = "store.grown"
	// grownCopy has the same word beside replicas that have been made since.
	grownCopy = storeDir + "/grown"
)

// noteGrowing cuts off the machines of any earlier growing, which have the old peers' key and an old store.
func (c Config) noteGrowing() error {
	word := rand.Text()
	if err := c.keepLine(grownCopy, word); err != nil {
		return err
	}
	return errors.Join(c.keepLine(grownFile, word), os.RemoveAll(filepath.Join(c.Dir, peersKeyFile)))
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
	}
	empty, err := c.draftStore()
	if err != nil {
		return err
	}
	defer empty.discard()
	if _, err := empty.setOldAside(); err != nil {
		return err
	} else if err := errors.Join(os.RemoveAll(filepath.Join(c.Dir, peerFile)), os.RemoveAll(filepath.Join(c.Dir, storeDir, emptySign))); err != nil {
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
