package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"

	"lanternpost/internal/message"
)

// A restored store gives the numbers of lost replies to new ones, so a number alone could then name either. A file
// beside the ledger recalls which replies have had each number, and a number that several have had needs a key.

// ErrNumberReused is the answer to such a number.
var ErrNumberReused = errors.New("a restore has lost another reply that had this number, so give the reply's key, or the key " + PresentReply)

// PresentReply stands in for a key, and names whichever reply has the number now.
const PresentReply = "(present)"

// The file is a hash table of 4 MiB, in which a full bucket forgets its oldest mark.
const numberBuckets, marksInBucket, markSize = 1 << 15, 16, 8

// numberMark has short digests of a stream and a number, and of the reply that had them.
type numberMark struct {
	bucket      int64
	name, reply uint32
}

// markOf uses no secret of the store's for the name, since the store may start again from empty. A reply that
// is posted again under its key is the same reply.
func markOf(id message.StreamID, number uint64, reply replyRecord) numberMark {
	name, own := sha256.Sum256(in(tableReply).id(id).number(number)), reply.Key
	if own == [16]byte{} {
		own = reply.Tag
	}
	return numberMark{
		int64(binary.BigEndian.Uint32(name[:]) % numberBuckets), binary.BigEndian.Uint32(name[4:]) | 1, binary.BigEndian.Uint32(own[12:]),
	}
}

// replyNumbers is that file. It is not synced, so a power cut can take its last marks.
type replyNumbers struct {
	path   string // empty if there is none
	logger *slog.Logger
	warned sync.Once
	mu     sync.Mutex
}

func readBucket(file *os.File, bucket int64) (marks []numberMark, _ error) {
	var data [marksInBucket * markSize]byte
	if _, err := file.ReadAt(data[:], bucket*int64(len(data))); err != nil && err != io.EOF {
		return nil, err
	}
	for slot := range slices.Chunk(data[:], markSize) {
		marks = append(marks, numberMark{bucket, binary.BigEndian.Uint32(slot), binary.BigEndian.Uint32(slot[4:])})
	}
	return marks, nil
}

// record comes after a commit, and before its numbers are told.
func (r *replyNumbers) record(marks []numberMark) {
	if r.path == "" || len(marks) == 0 {
		return
	} else if err := r.write(marks); err != nil {
		r.warned.Do(func() {
			r.logger.Warn("the record of replies' numbers cannot be kept, so after a restore a number without its key may name another reply", "error", err)
		})
	}
}

func (r *replyNumbers) write(marks []numberMark) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	file, err := os.OpenFile(r.path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for _, mark := range marks {
		held, err := readBucket(file, mark.bucket)
		if err != nil {
			return err
		} else if slices.Contains(held, mark) {
			continue
		}
		var data []byte
		for _, kept := range append(held[1:], mark) {
			data = binary.BigEndian.AppendUint64(data, uint64(kept.name)<<32|uint64(kept.reply))
		}
		if _, err := file.WriteAt(data, mark.bucket*int64(len(data))); err != nil {
			return err
		}
	}
	return nil
}

// check returns ErrNumberReused if another reply is known to have had a mark's number.
func (r *replyNumbers) check(mark numberMark) error {
	if r.path == "" {
		return nil
	}
	file, err := os.Open(r.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	held, err := readBucket(file, mark.bucket)
	if slices.ContainsFunc(held, func(other numberMark) bool { return other.name == mark.name && other.reply != mark.reply }) {
		return ErrNumberReused
	}
	return err
}

// tellNumber notes that a caller is about to hear a reply's number.
func (t *txn) tellNumber(s *stream, number uint64, reply replyRecord) {
	if t.numbers.path != "" {
		t.told = append(t.told, markOf(s.id, number, reply))
	}
}
