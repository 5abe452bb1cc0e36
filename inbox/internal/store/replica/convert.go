package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// ErrConverted means that a folder is a replica already.
var ErrConverted = errors.New("it is a replica already")

// converted is where a group that was a lone store begins. Its log lacks that entry, so empty peers get a snapshot.
var converted = raftlog.Position{Term: 1, Index: 1}

// Convert makes the stopped, lone store in dir a replica, for good. Its peers start with empty folders, or with
// copies of the converted one. If it is interrupted, the folder opens in neither way until it has been run again.
// Only stores with the same contents may be given the same origin.
func Convert(files vfs.FS, dir string, origin uint64, logger *slog.Logger) error {
	if err := convert(files, dir, origin, logger); err != nil {
		return fmt.Errorf("converting the store in %s: %w", dir, err)
	}
	return nil
}

func convert(files vfs.FS, dir string, origin uint64, logger *slog.Logger) error {
	inner := files.PathJoin(dir, embedded.ReplicaFolder)
	stateDir := files.PathJoin(inner, stateName)
	if _, err := files.Stat(inner); errors.Is(err, fs.ErrNotExist) {
		if err := checkLone(files, dir, logger); err != nil {
			return err
		}
	}
	lock, err := lockFolder(files, dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := files.Stat(files.PathJoin(inner, raftlog.Name)); err == nil {
		return ErrConverted
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err := moveStore(files, dir, stateDir); err != nil {
		return err
	} else if err := markConverted(files, stateDir, logger); err != nil {
		return err
	}
	log := raftlog.New(files, inner)
	head := raftlog.Head{Term: converted.Term, Commit: converted.Index, Cut: converted, Origin: origin, Founder: rand.Uint64() | 1}
	return errors.Join(log.Replace(raftlog.Record{Head: head}), log.Close())
}

// ReadOrigin returns that of the replica in dir.
func ReadOrigin(files vfs.FS, dir string) (uint64, error) {
	saved, err := raftlog.Read(files, files.PathJoin(dir, embedded.ReplicaFolder))
	return saved.Origin, err
}

// checkLone fails unless dir holds a store that opens.
func checkLone(files vfs.FS, dir string, logger *slog.Logger) error {
	if err := holdsStore(files, dir); err != nil {
		return err
	}
	db, err := embedded.Open(files, dir, embedded.MaxMemory, logger)
	if err != nil {
		return err
	}
	return db.Close()
}

func holdsStore(files vfs.FS, dir string) error {
	names, err := embedded.FilesIn(files, dir)
	if err == nil && len(names) == 0 {
		return errors.New("there is none")
	}
	return err
}

func moveStore(files vfs.FS, from, to string) error {
	names, err := embedded.FilesIn(files, from)
	if err != nil || len(names) == 0 {
		return err
	} else if err := makeFolder(files, to); err != nil {
		return err
	}
	for _, name := range names {
		if err := files.Rename(files.PathJoin(from, name), files.PathJoin(to, name)); err != nil {
			return err
		}
	}
	return errors.Join(raftlog.SyncFolder(files, to), raftlog.SyncFolder(files, from))
}

// markConverted refuses a replica that has lost its log.
func markConverted(files vfs.FS, dir string, logger *slog.Logger) error {
	if err := holdsStore(files, dir); err != nil {
		return err
	}
	db, err := embedded.OpenUnsynced(files, dir, embedded.MaxMemory, logger)
	if err != nil {
		return err
	}
	want := core.Mark{Position: converted}
	mark, err := core.ReadMark(&state{Unsynced: db}, converted)
	if err == nil && mark != (core.Mark{}) && mark != want {
		err = ErrConverted
	} else if err == nil {
		err = errors.Join(db.Apply([]kv.Pair{want.Write()}), db.Sync())
	}
	return errors.Join(err, db.Close())
}
