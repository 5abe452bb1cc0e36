package postgres

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"lanternpost/internal/base/config"
)

// Note is what a process has kept in its folder about a cluster.
type Note struct {
	Cluster   int64
	Accepted  int64  // the last restore that the operator has accepted, which voids all earlier notes
	Confirmed commit // the last for which it gave a receipt
	Reached   int64  // a standby's next transaction ID
	Refused   string // a timeline whose primary it has found behind, which speaks for earlier timelines too
}

// commit names a write by its stamp. That is a row with the transaction's ID, under a key of a 0, Started and the session.
type commit struct {
	Started     int64 // the primary's start, in microseconds
	Table       int64 // the transaction that made or loaded the table
	Transaction int64
}

// lastCommit is a slot of the file in which each process synced its commits.
type lastCommit struct {
	Cluster, Accepted int64
	Commit            commit
	Sum               uint32 // of the rest
}

// ReadNotes reads a folder's primary-N.json, and the file of last commits beside it. Either may be absent.
func ReadNotes(path string) (notes []Note, _ error) {
	var clusters map[int64]Note
	if text, err := config.ReadText(path); err == nil && json.Unmarshal([]byte(text), &clusters) != nil {
		return nil, fmt.Errorf("%s is damaged: delete it, unless the database's primary may be on an old disk", path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for cluster, note := range clusters {
		note.Cluster = cluster
		notes = append(notes, note)
	}
	slots, err := config.ReadFile(path + ".last")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return append(notes, parseLastCommits(slots)...), nil
}

// parseLastCommits passes over the slots that are unused or torn.
func parseLastCommits(slots []byte) (notes []Note) {
	for slot := range slices.Chunk(slots, binary.Size(lastCommit{})) {
		var last lastCommit
		if size, err := binary.Decode(slot, binary.BigEndian, &last); err == nil && last.Sum == crc32.ChecksumIEEE(slot[:size-crc32.Size]) {
			notes = append(notes, Note{Cluster: last.Cluster, Accepted: last.Accepted, Confirmed: last.Commit})
		}
	}
	return notes
}
