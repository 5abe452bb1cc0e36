package inbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/proof"
)

// lagOfCounts is how often the counts go to the user's settings. That is not only after a change, or the file's time would date a message.
const lagOfCounts = 10 * time.Second

// syncCounts keeps, outside a lone inbox's folder, how many syncs each shard has had. A store that has fewer has gone back.
// The copy in memory is written before each receipt. The one in the user's settings lags, but outlasts a reboot.
type syncCounts struct {
	memory, lasting *proof.File

	mu     sync.Mutex
	counts [store.MaxShards]uint64
}

// secondFolder returns the folder in the user's settings for what must not go back with the inbox's own.
func secondFolder() (string, error) {
	settings, err := os.UserConfigDir()
	return filepath.Join(settings, "lanternpost-inbox"), err
}

// countsName goes by the folder too, so that a trial of a backup in a spare one is not taken for the same store.
func (c Config) countsName() string {
	dir, _ := filepath.Abs(c.Dir) // which fails only if the store cannot be opened either
	if target, err := filepath.EvalSymlinks(dir); err == nil {
		dir = target
	}
	name := crypt.Secret(c.sealKey).Derive("lanternpost counts of syncs 1 " + dir)
	return fmt.Sprintf("lanternpost-%x", name[:8])
}

// openCounts does without a copy that it cannot have, since a lack of evidence must not stop an inbox.
func (c Config) openCounts() *syncCounts {
	counts, name := &syncCounts{}, c.countsName()
	dir, err := proof.MemoryDir(name)
	counts.memory = counts.open(c.Logger, filepath.Join(dir, "syncs"), err)
	dir, err = secondFolder()
	counts.lasting = counts.open(c.Logger, filepath.Join(dir, name+".syncs"), err)
	return counts
}

func (s *syncCounts) open(logger *slog.Logger, path string, err error) (file *proof.File) {
	if err == nil {
		file, err = proof.Open(path)
	}
	if err != nil {
		logger.Info("cannot keep a count outside the inbox's folder, so a return to a snapshot may show only when a source connects", "error", err)
	}
	var found [store.MaxShards]uint64
	if file.Load(&found) {
		for shard, count := range found {
			s.counts[shard] = max(s.counts[shard], count)
		}
	}
	return file
}

func (s *syncCounts) note(shard int, syncs uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counts[shard] = syncs
	_ = s.memory.Save(&s.counts) // a count that lags holds nothing
}

func (s *syncCounts) keepLasting(ctx context.Context) {
	for pause.For(ctx, lagOfCounts) {
		s.saveLasting()
	}
}

func (s *syncCounts) saveLasting() {
	s.mu.Lock()
	counts := s.counts
	s.mu.Unlock()
	_ = s.lasting.Save(&counts) // likewise
}

func (s *syncCounts) close() error {
	if s == nil {
		return nil
	}
	s.saveLasting()
	return errors.Join(s.memory.Close(), s.lasting.Close())
}

// evidence returns what shows the age of each of a lone inbox's shards.
func (c Config) evidence(counts *syncCounts) ([]store.Evidence, error) {
	all := make([]store.Evidence, c.embeddedStores())
	for shard := range all {
		copied, err := proof.IsCopy(c.shardDir(shard))
		if err != nil {
			return nil, err
		}
		all[shard] = store.Evidence{Syncs: counts.counts[shard], Copied: copied}
	}
	return all, nil
}

// anchorShards follows the commit that has held any copy.
func (c Config) anchorShards() {
	for shard := range c.embeddedStores() {
		if err := proof.Anchor(c.shardDir(shard)); err != nil { // as on a full disk
			c.Logger.Warn("could not write to the store's folder, so a copy of the store may go unnoticed", "error", err)
		}
	}
}
