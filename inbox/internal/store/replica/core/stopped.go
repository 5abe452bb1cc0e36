package core

import (
	"errors"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// Unapplied returns the writes, in order, that bring a stopped replica's state to the end of its log. The last may not have been committed.
func Unapplied(state State, saved raftlog.Record) (writes []kv.Pair, _ error) {
	mark, err := ReadMark(state, saved.Cut)
	if err != nil {
		return nil, err
	} else if mark.Index < saved.Cut.Index {
		return nil, ErrMismatch
	}
	for _, entry := range saved.Entries {
		if entry.GetIndex() > mark.Index {
			more, err := mark.pass(entry)
			if err != nil {
				return nil, err
			}
			writes = append(writes, more...)
		}
	}
	if mark.Ahead.Index > mark.Index {
		return nil, errors.New("the replica was still being filled")
	}
	return writes, nil
}
