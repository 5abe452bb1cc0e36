package core

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// MaxCommit is the most bytes that one transaction may write, and MaxWrites the most keys.
const MaxCommit, MaxWrites = 32 << 20, 1 << 20

// An entry is empty if it begins a term. Otherwise its first byte is one of these, and above that its author.
const (
	entryWrites = 1
	entryErase  = 2 // asks each replica to take all that has been deleted out of its files
	entryMove   = 3 // has a roster
	kindMask    = 1<<authorShift - 1
)

var errWrites = errors.New("malformed writes")

func isTableKey(key []byte) bool { return len(key) > 0 && key[0] >= 1 && key[0] <= 254 }

// Encode returns the entry of a transaction.
func Encode(writes []kv.Pair) ([]byte, error) {
	for _, pair := range writes {
		if !isTableKey(pair.Key) {
			return nil, errors.New("a key is in no table")
		}
	}
	size := sizeOf(writes...)
	if size > MaxCommit || len(writes) > MaxWrites {
		return nil, fmt.Errorf("%w: %d keys in %d bytes, and the most is %d in %d", kv.ErrTooLarge, len(writes), size, MaxWrites, MaxCommit)
	}
	return appendWrites(append(make([]byte, 0, 1+size), entryWrites), writes), nil
}

// sizeOf is at least the size of the writes' encoding.
func sizeOf(writes ...kv.Pair) (size int) {
	for _, pair := range writes {
		size += 8 + len(pair.Key) + len(pair.Value)
	}
	return size
}

// appendWrites gives each key's length, one more than its value's or 0 for a deletion, the key and the value.
func appendWrites(b []byte, writes []kv.Pair) []byte {
	for _, pair := range writes {
		valueSize := 0
		if pair.Value != nil {
			valueSize = 1 + len(pair.Value)
		}
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(len(pair.Key))), uint64(valueSize))
		b = append(append(b, pair.Key...), pair.Value...)
	}
	return b
}

// parseWrites returns pairs that share b's memory.
func parseWrites(b []byte) (writes []kv.Pair, _ error) {
	const usualBytes = 256
	writes = make([]kv.Pair, 0, min(len(b)/usualBytes, 1024))
	for len(b) > 0 {
		keySize, n := binary.Uvarint(b)
		valueSize, m := binary.Uvarint(b[max(n, 0):])
		if n <= 0 || m <= 0 || len(writes) == MaxWrites {
			return nil, errWrites
		}
		if b = b[n+m:]; keySize > uint64(len(b)) || valueSize > uint64(len(b))-keySize+1 || !isTableKey(b[:keySize]) {
			return nil, errWrites
		}
		pair := kv.Pair{Key: b[:keySize:keySize]}
		if b = b[keySize:]; valueSize > 0 {
			pair.Value, b = b[:valueSize-1:valueSize-1], b[valueSize-1:]
		}
		writes = append(writes, pair)
	}
	return writes, nil
}

// Mark says how far a state has come. It is written with every change, under a key that is in no table.
type Mark struct {
	raftlog.Position
	// Deleted is the index of the last entry that deleted, and Erase that of the last that asked for erasing.
	Deleted, Erase uint64
	// Ahead is set if a snapshot has left some values of later entries. The state is exact once it has come so far.
	Ahead raftlog.Position
}

var markKey = []byte{0}

// expect notes that the state may have values of an entry.
func (m *Mark) expect(entry raftlog.Position) {
	if entry.Index > max(m.Index, m.Ahead.Index) {
		m.Ahead = entry
	}
}

// Write returns the write that saves a mark.
func (m Mark) Write() kv.Pair { return writeMarks(m) }

// writeMarks saves a mark, and at the end of a snapshot also the one that holds once the log has been replaced.
func writeMarks(marks ...Mark) kv.Pair {
	value, _ := binary.Append(nil, binary.BigEndian, marks) // their size is fixed
	return kv.Pair{Key: markKey, Value: value}
}

// ReadMark returns the mark that a state has beside a log with some cut, or the zero mark if it has none.
func ReadMark(state State, cut raftlog.Position) (m Mark, _ error) {
	values, err := state.Get(context.Background(), markKey)
	if err != nil || values[0] == nil {
		return m, err
	}
	size, err := binary.Decode(values[0], binary.BigEndian, &m)
	var next Mark
	if _, none := binary.Decode(values[0][size:], binary.BigEndian, &next); none == nil && next.Position == cut {
		return next, nil
	}
	return m, err
}
