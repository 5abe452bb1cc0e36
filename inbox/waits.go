package inbox

import "time"

const (
	// longWait is the least that a status tells of.
	longWait = time.Second
	// harmfulWait is the least for which a slow machine soon loses its copies.
	harmfulWait = 400 * time.Millisecond
)

// Waits names the shards that keep sources waiting for a second or more, as when the inbox is overloaded.
type Waits struct {
	// Shards count from 1.
	Shards []int `json:"shards"`
	// Seconds is about the longest such wait.
	Seconds int64 `json:"seconds"`
}

// lateShards is what one process knows of that.
type lateShards struct {
	late    uint64 // a bit for each
	seconds int64
}

func (all *lineSet) lateShards() (own lateShards) {
	for shard := range all.shards {
		if wait := all.shards[shard].lateness(); wait >= longWait {
			own.add(lateShards{1 << shard, int64(wait / time.Second)})
		}
	}
	return own
}

func (l *lateShards) add(other lateShards) {
	l.late, l.seconds = l.late|other.late, max(l.seconds, other.seconds)
}

// heldUp returns a bit for each shard that keeps this process's sources waiting.
func (all *lineSet) heldUp() (shards uint64) {
	for shard := range all.shards {
		shards |= uint64(oneIf(all.shards[shard].holdsUp())) << shard
	}
	return shards
}

// waits has those of the other processes too, as they last announced them. It asks no shard, and is nil if none is late.
func (in *Inbox) waits() *Waits {
	all := in.transit.lines.lateShards()
	in.peers.mu.Lock()
	for _, other := range in.peers.living() {
		all.add(other.lateShards)
	}
	in.peers.mu.Unlock()
	if all.late == 0 {
		return nil
	}
	waits := &Waits{Seconds: all.seconds}
	for shard := range in.shards {
		if all.late>>shard&1 == 1 {
			waits.Shards = append(waits.Shards, shard+1)
		}
	}
	return waits
}
