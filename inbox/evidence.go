package inbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/proof"
)

// lagOfCounts is how often the counts go to the user's settings. That is not only after a change, or the file's time would date a message.
const lagOfCounts = 10 * time.Second

// maxCount is beyond any that a store reaches, so a greater one is damage.
const maxCount = 1 << 62

// syncCounts keeps, outside the inbox's folder, the most syncs that each shard has had in any store. A store that has fewer is not the latest.
// The copy in memory is written before each receipt of this machine's. The one in the user's settings lags, but outlasts a reboot.
// If a lone inbox has that on a second disk, it is synced before each receipt, and so shows a confirmed write that the store's disk has dropped.
// Peers tell each other theirs.
type syncCounts struct {
	memory, lasting *proof.File
	leaps           chan struct{} // holds a value once a count has begun a new era
	forgotten       bool          // memory had none at the start, as after a reboot
	onSecondDisk    bool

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
// A machine that is empty brings none along from a store that has run under another address.
func (c Config) openCounts(isEmpty bool) *syncCounts {
	counts, name := &syncCounts{leaps: make(chan struct{}, 1)}, c.countsName()
	if !c.withoutTokens || !c.isReplicated() {
		dir, err := proof.MemoryDir(name)
		counts.memory = counts.open(c.Logger, filepath.Join(dir, "syncs"), err)
		counts.forgotten = counts.counts == [store.MaxShards]uint64{}
	}
	dir, err := secondFolder()
	counts.lasting = counts.open(c.Logger, filepath.Join(dir, name+".syncs"), err)
	if note := filepath.Join(dir, name+".address"); err == nil {
		earlier, unknown := config.ReadText(note)
		if unknown == nil && isEmpty && !strings.EqualFold(earlier, c.Address) { // they are a trial's
			counts.counts = [store.MaxShards]uint64{}
			_ = errors.Join(counts.memory.Save(&counts.counts), counts.lasting.Save(&counts.counts), counts.lasting.Sync()) // as in keep
		}
		if earlier != c.Address {
			_ = config.WriteAtomic(note, []byte(c.Address), 0o600) // without it, any counts stay
		}
	}
	for shard := range c.embeddedStores() {
		counts.onSecondDisk = counts.onSecondDisk || !c.isReplicated() && areApart(dir, c.shardDir(shard))
	}
	if counts.onSecondDisk {
		_ = errors.Join(config.SyncDir(dir), config.SyncDir(filepath.Dir(dir))) // the file may be new
	}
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
			s.raise(shard, count)
		}
	}
	return file
}

// raise reports whether a count has begun a new era.
func (s *syncCounts) raise(shard int, syncs uint64) (leapt bool) {
	if syncs < maxCount && syncs > s.counts[shard] {
		leapt, s.counts[shard] = syncs >= s.counts[shard]+store.EraSyncs, syncs
	}
	return leapt
}

// keep writes a new era to both copies at once, and has the peers told.
func (s *syncCounts) keep(leapt bool) {
	if _ = s.memory.Save(&s.counts); !leapt { // a count that lags holds nothing
		return
	}
	_ = s.lasting.Save(&s.counts) // likewise
	select {
	case s.leaps <- struct{}{}:
	default:
	}
}

func (s *syncCounts) note(shard int, syncs uint64) {
	s.mu.Lock()
	s.keep(s.raise(shard, syncs))
	s.mu.Unlock()
	if s.onSecondDisk {
		s.saveLasting()
		_ = s.lasting.Sync() // as in keep
	}
}

// of returns 0 for an inbox that keeps no counts.
func (s *syncCounts) of(shard int) uint64 {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.counts[shard]
}

// Tell implements replica.Counts.
func (s *syncCounts) Tell(shards int) []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.counts[:shards])
}

// Hear implements replica.Counts.
func (s *syncCounts) Hear(told []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	leapt := false
	for shard, syncs := range told[:min(len(told), len(s.counts))] {
		leapt = s.raise(shard, syncs) || leapt
	}
	s.keep(leapt)
}

// Leaps implements replica.Counts.
func (s *syncCounts) Leaps() <-chan struct{} { return s.leaps }

func (s *syncCounts) keepLasting(ctx context.Context) {
	for pause.For(ctx, lagOfCounts) {
		s.saveLasting()
	}
}

func (s *syncCounts) saveLasting() {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.lasting.Save(&s.counts) // as in keep
}

func (s *syncCounts) close() error {
	if s == nil {
		return nil
	}
	s.saveLasting()
	return errors.Join(s.memory.Close(), s.lasting.Close())
}

// copiedShards says which of a lone inbox's shards are copies.
func (c Config) copiedShards() (copied []bool, err error) {
	copied = make([]bool, c.embeddedStores())
	for shard := 0; shard < len(copied) && err == nil; shard++ {
		copied[shard], err = proof.IsCopy(c.shardDir(shard))
	}
	return copied, err
}

// anchorShards follows the commit that has held any copy.
func (c Config) anchorShards() {
	for shard := range c.embeddedStores() {
		if err := proof.Anchor(c.shardDir(shard)); err != nil { // as on a full disk
			c.Logger.Warn("could not write to the store's folder, so a copy of the store may go unnoticed", "error", err)
		}
	}
}
