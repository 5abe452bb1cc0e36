package raftlog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Position names an entry.
type Position struct{ Term, Index uint64 }

// Before compares the ends of two logs, as Raft does.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// Token names one sync of one process.
type Token struct{ Process, Syncs uint64 }

// Head is all that a log holds besides its entries.
type Head struct {
	Term, Vote, Commit uint64
	// Cut is the last entry that the log no longer holds.
	Cut Position
	// Origin tells apart stores that began differently.
	Origin uint64
	// Founder is drawn when a store is made a replica, and is 0 in one that began empty. Founders are
	// those of the group's three, as far as they are known. They tell apart groups that began alike.
	Founder  uint64
	Founders [3]uint64
	// Token has the Process of the record before it in the file, and one more sync.
	Token Token
	Seating
}

// Record is what one sync saves. Its entries replace any at the same or a later index.
type Record struct {
	Head
	Entries []*pb.Entry
	// Notes are the replica's own. Read returns those of the file's first record, which tell what has been cut, and
	// in LastNotes those of its last. LastNotes are not written.
	Notes, LastNotes []byte
}

// A record is its length, a checksum of that and of the rest, its head, its notes after their length, and its entries.
const (
	prefixBytes = 8
	tokenAt     = 10 * 8 // within the head
)

// headBytes is the size of a head by the file's magic. That of earlier releases ends before the seating.
var headBytes = map[string]int{magic: binary.Size(Head{}), earlierMagic: binary.Size(Head{}) - binary.Size(Seating{})}

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errEntries = errors.New("malformed entries")
)

func checksum(record []byte) uint32 {
	return crc32.Update(crc32.Checksum(record[:4], castagnoli), castagnoli, record[prefixBytes:])
}

func appendRecord(b []byte, r Record) []byte {
	start := len(b)
	b, _ = binary.Append(append(b, make([]byte, prefixBytes)...), binary.BigEndian, &r.Head) // its size is fixed
	b = append(binary.AppendUvarint(b, uint64(len(r.Notes))), r.Notes...)
	b = AppendEntries(b, r.Entries)
	binary.BigEndian.PutUint32(b[start:], uint32(len(b)-start))
	binary.BigEndian.PutUint32(b[start+4:], checksum(b[start:]))
	return b
}

// parseRecord returns the record that b begins with and its size, which is 0 unless it is whole.
func parseRecord(b []byte, headSize int) (r Record, size int) {
	if len(b) < prefixBytes {
		return r, 0
	}
	size = int(binary.BigEndian.Uint32(b))
	if size < prefixBytes+headSize || size > len(b) || binary.BigEndian.Uint32(b[4:]) != checksum(b[:size]) {
		return r, 0
	}
	head, rest := make([]byte, headBytes[magic]), b[prefixBytes+headSize:size]
	copy(head, b[prefixBytes:prefixBytes+headSize])
	_, err := binary.Decode(head, binary.BigEndian, &r.Head)
	noted, n := binary.Uvarint(rest)
	if err != nil || n <= 0 || noted > uint64(len(rest)-n) {
		return r, 0
	} else if rest = rest[n:]; noted > 0 {
		r.Notes = rest[:noted]
	}
	if r.Entries, err = ParseEntries(rest[noted:], size); err != nil {
		return r, 0
	}
	return r, size
}

// AppendEntries encodes entries whose indexes follow one another.
func AppendEntries(b []byte, entries []*pb.Entry) []byte {
	b, last := BeginEntries(b, entries)
	return append(b, last...)
}

// BeginEntries is AppendEntries, but returns the last entry's data, which must follow, without copying it.
func BeginEntries(b []byte, entries []*pb.Entry) (_, last []byte) {
	if len(entries) > 0 {
		b = binary.AppendUvarint(b, entries[0].GetIndex())
	}
	for _, entry := range entries {
		b = binary.AppendUvarint(binary.AppendUvarint(append(b, last...), entry.GetTerm()), uint64(len(entry.Data)))
		last = entry.Data
	}
	return b, last
}

// ParseEntries reads all of b as at most so many entries, which share its memory.
func ParseEntries(b []byte, most int) (entries []*pb.Entry, _ error) {
	if len(b) == 0 {
		return nil, nil
	}
	whole := true
	number := func() uint64 {
		value, n := binary.Uvarint(b)
		b, whole = b[max(n, 0):], whole && n > 0
		return value
	}
	for index := number(); len(b) > 0 || len(entries) == 0; index++ {
		term, size := number(), number()
		if !whole || size > uint64(len(b)) || len(entries) == most {
			return nil, errEntries
		}
		entries = append(entries, &pb.Entry{Index: new(index), Term: &term, Data: b[:size:size]})
		b = b[size:]
	}
	return entries, nil
}
