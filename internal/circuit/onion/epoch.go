package onion

import (
	"time"

	"lanternpost/internal/directory/consensus"
)

// EpochForExit returns the epoch that a Request names, for a draw in [0,1). Through the
// first quarter of an epoch it is less and less often the one before. A sharp change
// would show the exit what the client's clock says.
func EpochForExit(doc *consensus.Document, now time.Time, draw float64) uint64 {
	if doc.Epoch > 0 && now.Sub(doc.Start) < time.Duration(draw*float64(doc.Length/4)) {
		return doc.Epoch - 1
	}
	return doc.Epoch
}

// ClientEpoch returns the epoch by which an exit judges a Request that names one.
func ClientEpoch(named uint64, doc *consensus.Document, now time.Time) uint64 {
	if named+1 == doc.Epoch && now.Sub(doc.Start) < doc.Length/2 {
		return doc.Epoch
	}
	return named
}
