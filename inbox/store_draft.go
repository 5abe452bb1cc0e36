package inbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/base/proof"
)

// draftDir is within the store's folder, which may be a disk of its own.
const draftDir = "draft"

// storeDraft is a store that is made for a stopped inbox that has none. Its Config has the draft's folder, which is laid out as an inbox's.
type storeDraft struct {
	Config
	home, peer string // the inbox's folder, and the peer as it was given
	locks      []io.Closer
	carries    [store.MaxShards]store.Carry // so far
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
	if err := d.lock(dir); err != nil {
		return nil, err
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
			return fmt.Errorf("%s is a link or a disk of its own, so no new shard can be put in its place: take it away first, and move the new shard there afterwards", shard)
		}
	}
	return nil
}

func (d *storeDraft) lock(dir string) error {
	for _, name := range append([]string{"."}, shardsIn(dir)...) {
		lock, err := pebble.LockDirectory(filepath.Join(dir, name), vfs.Default)
		if err != nil {
			d.unlock(0)
			return fmt.Errorf("stop the inbox first, since its store is in use: %w", err)
		}
		d.locks = append(d.locks, lock)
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
	for _, name := range []string{embedded.ReplicaFolder, proof.AnchorName, filepath.Base(restoredFile), filepath.Base(rostersFile), mapFile} {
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

// refuseAStore keeps a draft from replacing anything that may still be read. A shard that has never begun is no store.
func (d *storeDraft) refuseAStore(ctx context.Context) error {
	dir := filepath.Join(d.home, storeDir)
	if exists(dir, embedded.RestoringName) {
		return nil
	}
	d.unlock(0)
	for _, aside := range d.atHome().StoresAside() { // which an inbox may still run on, and then write here
		if err := d.lock(aside); err != nil && !errors.As(err, new(*fs.PathError)) {
			return err
		}
		d.unlock(0)
	}
	for _, name := range append([]string{"."}, shardsIn(dir)...) {
		begun := false
		err := replica.ReadStopped(vfs.Default, filepath.Join(dir, name), d.budget().store, d.Logger, func(rows kv.Reader) (err error) {
			begun, err = store.HasBegun(ctx, rows)
			return err
		})
		if begun || err != nil && !errors.Is(err, replica.ErrNoStore) {
			return fmt.Errorf("%w: rename %s to store.old, or if it is a disk of its own, move all that it holds into a folder on that disk; "+
				"to get back only what was deleted, restore into a spare folder and read it there", ErrHasStore, dir)
		}
	}
	return d.lock(dir)
}

// ErrHasStore is the answer of [Restore] and [Import] in a folder that has a store.
var ErrHasStore = errors.New("the folder has a store, which nothing overwrites")

// putInPlace follows refuseAStore. If it is interrupted, the inbox does not start until it has been repeated.
func (d *storeDraft) putInPlace() error {
	dir := filepath.Join(d.home, storeDir)
	sign := filepath.Join(dir, embedded.RestoringName)
	err := d.setOldAside() // what seems blank may be all that is left of a store
	if err == nil {
		err = config.WriteAtomic(sign, nil, 0o600)
	}
	if err == nil {
		err = errors.Join(d.atHome().forgetGrowing(), d.atHome().beginChart())
	}
	if err == nil {
		err = moveStore(filepath.Join(d.Dir, storeDir), dir)
	}
	if err == nil && !d.isReplicated() {
		err = os.RemoveAll(filepath.Join(d.home, peerFile))
	}
	for _, name := range slices.Concat([]string{unconfirmedFile, peerFile, presumedFile}, folderFiles) {
		if err == nil {
			err = d.addIfMissing(name)
		}
	}
	if err == nil {
		err = d.atHome().endToken()
	}
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(sign), config.SyncDir(dir))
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
