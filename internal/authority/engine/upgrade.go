package engine

import (
	"bytes"
	"errors"
)

// An upgrade can come between two entries of which the first was made by other rules, so that this release cannot
// compute the state that the second follows. The members may be locked on that block, or some may have committed it.
// If one has, its checkpoint holds the state, and the rest take that. If none has, nobody has seen
// the entry's result, and all commit the block as if it were empty.

// ErrEarlierRules is for State.Next to return for such an entry.
var ErrEarlierRules = errors.New("an earlier release was stopped while it signed; upgrade and start every authority, and they finish that epoch or vote on it again")

// orphaned reports whether every member has said that it has not committed a block, and that it would skip its entry.
func (l *Log) orphaned(height int64) bool {
	seen := l.seen.Load()
	return seen.allSkip && seen.highestClaim < height
}

// checkNext returns this member's own checkpoint for the block of one that too few vouch for.
// If it cannot compute the state before that block, it takes the other's, as far as it can check that.
func (l *Log) checkNext(got *checkpoint) (*checkpoint, error) {
	own, cause := l.checkpointAfter(got.block, got.commit)
	if !errors.Is(cause, ErrEarlierRules) {
		return own, cause
	}
	if skipped := bytes.Equal(got.state, l.current().Encode()); !skipped && !l.fits(got) {
		return nil, cause
	}
	engine, err := l.replica.states.Load()
	if err != nil {
		return nil, err
	}
	return newCheckpoint(engine, got.state, got.block, got.commit)
}

// fits reports whether a checkpoint's state may have come of this member's, and takes the block's entry.
func (l *Log) fits(got *checkpoint) bool {
	state, err := l.cfg.Decode(got.state)
	if err != nil || len(got.block.Txs) != 1 || !l.cfg.Precedes(l.current(), state) {
		return false
	}
	_, err = state.Next(got.block.Txs[0])
	return err == nil
}
