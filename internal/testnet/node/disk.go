package node

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"

	"lanternpost"
	"lanternpost/internal/history"
)

// bookmark is what an application stores to carry on a stream.
type bookmark struct {
	ID    history.StreamID
	State lanternpost.StreamState
	// Outbox lists the messages that follow State.Saved(), by their place in the schedule.
	Outbox []uint32
}

// disk is a client host's store of bookmarks: a log in which each stream's last line counts.
type disk struct {
	file  *os.File // nil if nothing need be kept
	found map[int]bookmark
}

func openDisk(dir string, durable bool) (d *disk, err error) {
	d = &disk{found: map[int]bookmark{}}
	if !durable {
		return d, nil
	}
	if d.file, err = os.OpenFile(filepath.Join(dir, "streams"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return nil, err
	}
	text, err := io.ReadAll(d.file)
	if err != nil {
		return nil, err
	}
	text = text[:bytes.LastIndexByte(text, '\n')+1] // a kill can tear the last line
	for line := range bytes.Lines(text) {
		var b bookmark
		if err := json.Unmarshal(line, &b); err != nil {
			return nil, err
		}
		_, stream, _ := b.ID.Parts()
		d.found[stream] = b
	}
	return d, d.file.Truncate(int64(len(text)))
}

func (d *disk) save(b bookmark) error {
	if d.file == nil {
		return nil
	}
	return json.NewEncoder(d.file).Encode(b)
}
