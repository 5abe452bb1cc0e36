package inbox

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
)

// draftDir is within the store's folder, which may be a disk of its own.
const draftDir = "draft"

// asideMark is in the name of each folder that holds an old store.
const asideMark = "-store."

// movingSuffix ends that name until the folder has the whole store.
const movingSuffix = ".moving"

// storeDraft is a store that is made to replace a stopped inbox's. Its Config has the draft's folder, which is laid out as an inbox's.
type storeDraft struct {
	Config
	home, peer string // the inbox's folder, and the peer as it was given
	locks      []io.Closer
	carries    [store.MaxShards]store.Carry // so far
	onceAside  func() error                 // if set, runs between the two moves of putInPlace
}

func (d *storeDraft) atHome() Config {
	c := d.Config
	c.Dir = d.home
	return c
}

// draftStore keeps the inbox from starting until the draft is discarded.
func (c Config) draftStore() (_ *storeDraft, err error) {
	dir, d := filepath.Join(c.Dir, storeDir), &storeDraft{home: c.Dir, peer: c.Peer}
	if !c.isReplicated() { // as yet
		c.Peer = ""
	}
	if d.Config, err = c.complete(); err != nil {
		return nil, err
	} else if err := c.checkMounted(dir); err != nil {
		return nil, err
	} else if err := config.MakeDir(dir); err != nil {
		return nil, err
	} else if err := checkShardsMove(dir); err != nil {
		return nil, err
	}
	for _, name := range append([]string{"."}, shardsIn(dir)...) {
		lock, err := pebble.LockDirectory(filepath.Join(dir, name), vfs.Default)
		if err != nil {
			d.unlock(0)
			return nil, fmt.Errorf("stop the inbox first, since its store is in use: %w", err)
		}
		d.locks = append(d.locks, lock)
	}
	d.Dir = filepath.Join(dir, draftDir)
	if err := errors.Join(os.RemoveAll(d.Dir), config.MakeDir(filepath.Join(d.Dir, storeDir))); err != nil {
		d.unlock(0)
		return nil, err
	}
	return d, nil
}

func shardsIn(dir string) []string {
	names, _ := fs.Glob(os.DirFS(dir), "shard-*") // the pattern is sound
	return names
}

// checkShardsMove refuses a shard that is elsewhere. Its old texts would stay there, and the new ones come to another disk.
func checkShardsMove(dir string) error {
	for _, name := range shardsIn(dir) {
		shard := filepath.Join(dir, name)
		_, notLink := os.Readlink(shard)
		if _, mounted := depthOnOwnDisk(shard, dir); mounted || notLink == nil {
			return fmt.Errorf("%s is a link or a disk of its own, so it cannot be set aside: take it away first, and move the new shard there afterwards", shard)
		}
	}
	return nil
}

func (d *storeDraft) unlock(kept int) {
	for _, lock := range d.locks[kept:] {
		_ = lock.Close()
	}
	d.locks = d.locks[:kept]
}

// discard removes what has not been put in place. If it fails, the next draft or start does so.
func (d *storeDraft) discard() {
	_ = config.Erase(filepath.Join(d.Dir, keyFile)) // a backup's may be one that has been replaced
	_ = os.RemoveAll(d.Dir)
	d.unlock(0)
}

// removeDraft removes one whose command was killed. Its texts would outlast their deletion.
func (c Config) removeDraft() error {
	dir := filepath.Join(c.Dir, storeDir)
	draft := filepath.Join(dir, draftDir)
	if _, err := os.Lstat(draft); err == nil {
		if lock, err := pebble.LockDirectory(dir, vfs.Default); err == nil { // or else it is still being made
			c.Logger.Warn("removing what an interrupted restore or import has left")
			return errors.Join(os.RemoveAll(draft), config.SyncDir(dir), lock.Close())
		}
	}
	return nil
}

// fill makes a shard anew.
func (d *storeDraft) fill(shard int, write func(kv.DB) error) error {
	dir := d.shardDir(shard)
	if err := errors.Join(os.RemoveAll(dir), config.MakeDir(dir)); err != nil {
		return err
	}
	db, err := embedded.Open(vfs.Default, dir, d.budget().store, d.Logger)
	if err != nil {
		return err
	}
	return errors.Join(write(db), db.Close())
}

// partsOfStore returns the names in a store's folder that hold its data.
func partsOfStore(dir string) ([]string, error) {
	names, err := embedded.FilesIn(vfs.Default, dir)
	for _, name := range []string{embedded.ReplicaFolder, filepath.Base(restoredFile)} {
		if exists(dir, name) {
			names = append(names, name)
		}
	}
	carries, _ := fs.Glob(os.DirFS(dir), carryPrefix+"*") // the pattern is sound
	return slices.Concat(carries, names, shardsIn(dir)), err
}

func moveStore(from, to string) error {
	names, err := partsOfStore(from)
	for i := 0; i < len(names) && err == nil; i++ {
		err = os.Rename(filepath.Join(from, names[i]), filepath.Join(to, names[i]))
	}
	return errors.Join(err, config.SyncDir(to), config.SyncDir(from))
}

// StoresAside returns the folders of the stores that a restore, an import or growing has set aside. They keep their texts until they are deleted.
func (c Config) StoresAside() (folders []string) {
	dir := filepath.Join(c.Dir, storeDir)
	names, _ := fs.Glob(os.DirFS(dir), "*"+asideMark+"*") // the pattern is sound
	for _, name := range names {
		folders = append(folders, filepath.Join(dir, name))
	}
	return folders
}

// rankOfAside is greater for a store that was set aside later, and 0 if its name does not say.
func rankOfAside(folder string) (rank int) {
	if _, err := fmt.Sscanf(folder[strings.LastIndex(folder, asideMark):], asideMark+"%d-", &rank); err != nil {
		return 0
	}
	return rank
}

// newestAside returns the StoresAside whose order is known, the newest first.
func (c Config) newestAside() []string {
	folders := slices.DeleteFunc(c.StoresAside(), func(folder string) bool { return rankOfAside(folder) == 0 })
	slices.SortFunc(folders, func(a, b string) int { return rankOfAside(b) - rankOfAside(a) })
	return folders
}

func (c Config) warnOfStoresAside() {
	for _, aside := range c.StoresAside() {
		c.Logger.Warn("a store that was set aside still holds its texts; delete it once the inbox has what you expect", "folder", filepath.Join(storeDir, filepath.Base(aside)))
	}
}

// setOldAside returns where it has put the old store, if there was one.
func (d *storeDraft) setOldAside() (aside string, _ error) {
	dir := filepath.Join(d.home, storeDir)
	d.unlock(1) // not every system moves a folder with an open file
	old, err := partsOfStore(dir)
	rank, moving := 1, ""
	if earlier := d.atHome().newestAside(); len(earlier) > 0 {
		if rank = rankOfAside(earlier[0]) + 1; strings.HasSuffix(earlier[0], movingSuffix) {
			moving = earlier[0]
		}
	}
	if err == nil && moving == "" && len(old) > 0 {
		name := cmp.Or(strings.TrimLeft(filepath.Base(d.home), "."), "inbox") // a dot would hide it
		moving, err = os.MkdirTemp(dir, fmt.Sprintf("%s%s%d-*%s", name, asideMark, rank, movingSuffix))
	}
	if err != nil || moving == "" {
		return "", err
	} else if err := moveStore(dir, moving); err != nil {
		return "", err
	}
	aside = strings.TrimSuffix(moving, movingSuffix)
	return aside, errors.Join(os.Rename(moving, aside), config.SyncDir(dir))
}

// putInPlace sets any old store aside, and returns where. If it is interrupted, the inbox does not start until it has been repeated.
func (d *storeDraft) putInPlace() (aside string, _ error) {
	dir := filepath.Join(d.home, storeDir)
	sign := filepath.Join(dir, embedded.RestoringName)
	err := config.WriteAtomic(sign, nil, 0o600)
	if err == nil {
		err = d.atHome().forgetGrowing()
	}
	if err == nil {
		aside, err = d.setOldAside()
	}
	if err == nil && d.onceAside != nil {
		err = d.onceAside()
	}
	if err == nil {
		err = config.WriteAtomic(filepath.Join(d.home, usedFile), nil, 0o600)
	}
	if err == nil {
		err = moveStore(filepath.Join(d.Dir, storeDir), dir)
	}
	if replaced := d.atHome().replacedStore(); err == nil && replaced != "" {
		err = config.WriteAtomic(filepath.Join(replaced, spentFile), nil, 0o600)
	}
	if err == nil && !d.isReplicated() {
		err = os.RemoveAll(filepath.Join(d.home, peerFile))
	}
	for _, name := range slices.Concat([]string{peerFile, presumedFile}, folderFiles) {
		if err == nil {
			err = d.addIfMissing(name)
		}
	}
	if err != nil {
		return "", err
	}
	return aside, errors.Join(os.Remove(sign), config.SyncDir(dir))
}

func (d *storeDraft) addIfMissing(name string) error {
	content, err := config.ReadFile(filepath.Join(d.Dir, name))
	if err == nil {
		err = config.WriteNew(filepath.Join(d.home, name), content, 0o600)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}
