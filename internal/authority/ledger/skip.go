package ledger

import (
	"time"

	"lanternpost/internal/directory/consensus"
)

// A long gap after the newest document may be an outage. But every machine may also have gone back to a snapshot,
// from a history that filled the gap with epochs. Nothing tells the two apart, so the next number is past any that the gap had room for.

// leastGap keeps a network with short epochs from skipping at every hitch.
const leastGap = 5 * time.Minute

// toSkip returns how many numbers to leave out before a document that starts then. It is two for
// each epoch since the newest began, so that a second return to one snapshot passes the first's numbers too.
func (s *State) toSkip(start time.Time, ballots []ballot) uint64 {
	if from, can := s.SkipsFrom(); !can || start.Before(from) || !s.namesRules(ballots, restartRules) {
		return 0
	}
	return 2 * uint64(start.Sub(s.Latest().Start)/s.Latest().Length)
}

// SkipsFrom returns the earliest start at which the next document's number skips, if the network has that feature.
func (s *State) SkipsFrom() (_ time.Time, can bool) {
	parent := s.Latest()
	if parent == nil || parent.Features&consensus.SkippedEpochs == 0 {
		return time.Time{}, false
	}
	return parent.Start.Add(parent.Length + max(parent.Length, leastGap)), true
}

// Skipped returns how many numbers have been left out since the older of the published documents.
func (s *State) Skipped() uint64 {
	if len(s.Published) == 0 {
		return 0
	}
	documents := uint64(len(s.Published))
	if s.Signing() {
		documents++
	}
	return s.Weights.Epoch + 1 - s.Published[0].Document.Epoch - documents
}
