package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
)

// sighting says that a leader's clock had reached one reading by the time that this machine's reached another.
type sighting struct{ Leader, Own Boot }

// place moves a reading that the leader had taken by then to this machine's clock. It leaves any other as it is.
func (s sighting) place(read Boot) Boot {
	if read.ID != s.Leader.ID || read.ID == s.Own.ID || read.Up > s.Leader.Up {
		return read
	}
	return Boot{s.Own.ID, s.Own.Up - (s.Leader.Up - read.Up)}
}

func (r *replicas) sightingPath(shard int) string {
	return filepath.Join(r.BootDir, fmt.Sprint("clock-", shard))
}

// keepSighting lets this machine's next process count the time since the leader's reading.
func (r *replicas) keepSighting(shard int, seen sighting) {
	if r.BootDir != "" {
		encoded, _ := binary.Append(nil, binary.BigEndian, seen) // its size is fixed
		_ = os.WriteFile(r.sightingPath(shard), encoded, 0o600)  // without all of it, that time stays in doubt
	}
}

// onOwnClock places a leader's reading by the sighting that was kept, if there is one.
func (r *replicas) onOwnClock(shard int, read Boot) Boot {
	if r.BootDir == "" {
		return read
	}
	var seen sighting
	encoded, _ := os.ReadFile(r.sightingPath(shard)) // what is missing does not decode
	if _, err := binary.Decode(encoded, binary.BigEndian, &seen); err != nil {
		return read
	}
	return seen.place(read)
}

// readClocksAfterStop comes before a leader that has heard of no reading dates anything. Otherwise a machine
// that goes on from the saved one would not learn that this one's clock was behind, and would delete early.
func (s *shard) readClocksAfterStop(ctx context.Context) error {
	saved, err := transact(ctx, s.lane, operation{}, func(t *txn) (ageing, error) { return t.savedAgeing(retentionWatchKey()), nil })
	started := s.replicas.started
	if isOwn := saved.Boot.ID == started.ID && saved.Boot.Up >= started.Up; err != nil || saved.Wall == 0 || isOwn {
		return err
	}
	_, err = s.moveWatches(ctx)
	return err
}
