package core

import (
	"bytes"
	"context"
	"errors"
	"slices"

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

// ReadCommitted returns a committed value of a key, or nil if it has had none. After a crash, only the log may have one.
func ReadCommitted(state State, saved raftlog.Record, key []byte) ([]byte, error) {
	values, err := state.Get(context.Background(), key)
	if err != nil {
		return nil, err
	}
	for _, entry := range saved.Entries {
		if values[0] != nil || entry.GetIndex() > saved.Commit {
			break
		}
		writes, _ := new(Mark).pass(entry) // applying it reports any failure
		if i := slices.IndexFunc(writes, func(w kv.Pair) bool { return bytes.Equal(w.Key, key) }); i >= 0 {
			values[0] = writes[i].Value
		}
	}
	return values[0], nil
}

// TakeName is for a store of the first replicated release, which gave all that it began one origin. The name comes from
// the store's contents, so all its disks have the same. One without a name holds nothing, and must not take one later.
func TakeName(head *raftlog.Head, name uint64) {
	if name == 0 {
		head.Origin = ^head.Origin
	} else {
		head.Origin, head.Founders = name, [3]uint64{name, name, name}
	}
}
