package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"lanternpost/internal/base/config"
)

// The file of last commits has slots, so that the processes of one folder need no lock. Each holds an entry and its CRC-32.
const (
	lastSuffix          = ".last"
	slotSize, slotCount = 44, 1021
)

// entry is a commit, with what a memory needs to place it.
type entry struct {
	Cluster, Accepted int64
	Commit            note
}

func (e entry) covers(other entry) bool {
	return e.Cluster == other.Cluster && (e.Accepted > other.Accepted || e.Accepted == other.Accepted && e.Commit.Transaction >= other.Commit.Transaction)
}

func (e entry) encode() []byte {
	slot, _ := binary.Append(nil, binary.BigEndian, e) // it has only numbers
	return binary.BigEndian.AppendUint32(slot, crc32.ChecksumIEEE(slot))
}

// parseEntries passes over the slots that are unused or torn.
func parseEntries(content []byte) (entries []entry) {
	for slot := range slices.Chunk(content, slotSize) {
		var e entry
		if _, err := binary.Decode(slot, binary.BigEndian, &e); err == nil && slices.Equal(e.encode(), slot) {
			entries = append(entries, e)
		}
	}
	return entries
}

func readEntries(path string) ([]entry, error) {
	content, err := config.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return parseEntries(content), err
}

// lastCommit keeps a process's last commit in its folder, before anybody is told of it.
type lastCommit struct {
	path   string // or none
	offset int64
	writes singleflight.Group

	mu           sync.Mutex
	wanted, kept entry
}

func (c *lastCommit) keepIn(path, process string) {
	c.path, c.offset = path, int64(crc32.ChecksumIEEE([]byte(process))%slotCount)*slotSize
}

// keep returns once the entry, or a later one, is on the disk. Those that wait together share a sync.
func (c *lastCommit) keep(ctx context.Context, e entry) error {
	for c.path != "" && c.want(e) {
		select {
		case result := <-c.writes.DoChan("", func() (any, error) { return nil, c.write() }):
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// want reports whether an entry has yet to be written.
func (c *lastCommit) want(e entry) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.wanted.covers(e) {
		c.wanted = e
	}
	return !c.kept.covers(e)
}

func (c *lastCommit) write() error {
	c.mu.Lock()
	e, first := c.wanted, c.kept == entry{}
	c.mu.Unlock()
	file, err := os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(e.encode(), c.offset)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil && first {
		err = config.SyncDir(filepath.Dir(c.path))
	}
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.kept = e
	}
	return err
}
