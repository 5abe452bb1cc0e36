package messages

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
	"lanternpost/lab/history"
)

// bookmark is what an application stores to carry on a stream.
type bookmark struct {
	ID       history.StreamID
	State    message.State    `json:"-"`
	Attached uint32           // files saved
	Fetching lanternpost.File `json:",omitzero"` // a reply that it has yet to download
	// Outbox lists the messages that follow State.Saved, by their place in the schedule.
	Outbox []uint32 `json:"-"`
}

// slot is a bookmark on disk.
type slot struct {
	bookmark
	Exported string
	Runs     history.Runs
}

// slotBytes is a page, so that no kill, backup or power cut can tear a slot. Zero bytes fill it up.
const slotBytes = 4096

// disk is a client host's store of bookmarks, with a slot for each stream.
type disk struct {
	file   *os.File // nil if nothing need be kept
	synced bool
	found  map[int]bookmark
	saved  sync.Map // each stream's latest text, which need not be written again
}

func openDisk(dir string, synced bool) (d *disk, err error) {
	d = &disk{synced: synced, found: map[int]bookmark{}}
	if dir == "" {
		return d, nil
	}
	if d.file, err = os.OpenFile(filepath.Join(dir, "streams"), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	if synced {
		if err := config.SyncDir(dir); err != nil {
			return nil, err
		}
	}
	all, err := io.ReadAll(d.file)
	if err != nil {
		return nil, err
	}
	for text := range slices.Chunk(all, slotBytes) {
		text, _, _ = bytes.Cut(text, []byte{0})
		if len(text) == 0 {
			continue
		}
		var s slot
		if err := json.Unmarshal(text, &s); err != nil {
			return nil, err
		} else if s.State, err = message.ParseState(s.Exported); err != nil {
			return nil, err
		}
		for _, run := range s.Runs {
			for number := run[0]; number <= run[1]; number++ {
				s.Outbox = append(s.Outbox, number)
			}
		}
		_, stream, _ := s.ID.Parts()
		d.found[stream] = s.bookmark
	}
	return d, nil
}

func (d *disk) save(b bookmark) error {
	if d.file == nil {
		return nil
	}
	s := slot{bookmark: b, Exported: b.State.Text()}
	for _, number := range b.Outbox {
		s.Runs.Append(number)
	}
	text, err := json.Marshal(s)
	if err != nil || len(text) >= slotBytes {
		return errors.Join(errors.New("cannot fit a bookmark into its slot"), err)
	}
	_, stream, _ := b.ID.Parts()
	if latest, _ := d.saved.Load(stream); latest == string(text) {
		return nil
	}
	page := make([]byte, slotBytes)
	copy(page, text)
	if _, err = d.file.WriteAt(page, int64(stream)*slotBytes); err == nil && d.synced {
		err = d.file.Sync()
	}
	if err == nil {
		d.saved.Store(stream, string(text))
	}
	return err
}
