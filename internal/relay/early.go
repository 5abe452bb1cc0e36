package relay

import (
	"time"

	"lanternpost/internal/base/bloom"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
)

// earlyData decides which builds may bring data with them. Anyone on the path can
// replay a build, so it must be provably the first of its kind. No clock is asked for
// that: a build names an epoch, and the exit remembers every build of the last two and the next.
// A no only costs the client a round trip.
type earlyData struct {
	// from is the first epoch that no earlier process with these onion keys can have served.
	from   uint64
	known  bool
	bytes  int    // of each filter
	newest uint64 // the last epoch that was seen in force
	epochs [3]buildFilter
}

// buildFilter is a Bloom filter of one epoch's builds.
type buildFilter struct {
	epoch uint64
	bits  bloom.Filter
}

func newEarlyData(memory int64, firstRun bool) earlyData {
	e := earlyData{bytes: int(max(min(memory/256, 1<<20), 1))}
	if firstRun {
		e.known = true
	}
	return e
}

// follow takes the consensus in force, which an earlier process may have had too, with
// its successor. That is so for the first one seen, and for one that started before this process.
// After a skipped epoch, this process itself may have had builds that it could not remember.
func (e *earlyData) follow(doc *consensus.Document, started time.Time) {
	if doc == nil {
		return
	}
	firstRun, skipped := e.known && e.from == 0, e.newest != 0 && doc.Epoch > e.newest+1
	if skipped || !firstRun && (!e.known || doc.Start.Before(started)) {
		e.from, e.known = max(e.from, doc.Epoch+2), true
	}
	e.newest = doc.Epoch
}

// admit reports whether a build is new, and remembers it.
func (e *earlyData) admit(tag onion.Tag, epoch, inForce uint64) (fresh bool) {
	filter := &e.epochs[epoch%uint64(len(e.epochs))]
	if !e.known || epoch < max(e.from, filter.epoch) || epoch > inForce+1 {
		return false
	}
	if epoch > filter.epoch || filter.bits == nil {
		*filter = buildFilter{epoch, make([]byte, e.bytes)}
	}
	// The tag is an ephemeral public key, which nobody knows before its client sends it.
	return filter.bits.Add([20]byte(tag[:])) && epoch <= inForce
}
