package embedded

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/big"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/reread"
	"lanternpost/internal/base/kv"
)

// isDamage reports whether a read met a block that is wrong, or that the disk cannot return.
func isDamage(err error) bool { return pebble.IsCorruptionError(err) || reread.Refused(err) }

// Open implements vfs.FS.
func (d *disk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	if !isTable(path) {
		return file, err
	} else if err != nil {
		d.pauseAfterFailure()
		return nil, err
	}
	return readTable{file, path}, nil
}

// readTable has Pebble take any read that fails for damage, so that it names the table and steers round it.
type readTable struct {
	vfs.File
	path string
}

func (f readTable) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if errors.Is(err, io.EOF) {
		return n, fmt.Errorf("%w: %s", pebble.ErrCorruption, err.Error())
	} else if err != nil {
		return n, &refusedRead{f.path, offset, len(p), err.Error()}
	}
	return n, nil
}

// refusedRead is the failure of a read of a table that may be sound.
type refusedRead struct {
	path   string
	offset int64
	size   int
	reason string
}

func (r *refusedRead) Error() string { return r.reason }

func (*refusedRead) Unwrap() error { return pebble.ErrCorruption }

// hasPassed reports whether the read would now succeed, or is no longer needed.
func (r *refusedRead) hasPassed(files vfs.FS) bool {
	file, err := files.Open(r.path)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	_, err = file.ReadAt(make([]byte, r.size), r.offset)
	return err == nil
}

// refusedByPebble returns the error of an opening. Pebble does not mark all that it finds wrong
// with its files, so all counts as damage but the system's own refusals.
func refusedByPebble(dir string, err error) error {
	_, bySystem := errors.AsType[syscall.Errno](err)
	if IsFull(err) || errors.Is(err, fs.ErrPermission) || bySystem && !isDamage(err) && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if errors.Is(firstLine(err), kv.ErrReadFailed) {
		return asDamage(err)
	}
	return damaged(dir, fmt.Sprintf("has a file that is wrong or missing (%v)", firstLine(err)))
}

// asDamage turns the error of a read that met damage into a kv.ErrDamaged.
func asDamage(err error) error {
	if isDamage(err) {
		return fmt.Errorf("%w: %w", kv.ErrDamaged, firstLine(err))
	}
	return err
}

// firstLine leaves out the line of its own bookkeeping that Pebble adds to an error. It marks a read that the disk refused.
func firstLine(err error) error {
	line, _, _ := strings.Cut(err.Error(), "\n")
	if errors.As(err, new(*refusedRead)) || reread.Refused(err) {
		return fmt.Errorf("%s (%w)", line, kv.ErrReadFailed)
	}
	return errors.New(line)
}

// scanFailure returns the error of a scan of [from, to) that has read some pairs.
func (d *database) scanFailure(err error, pairs []kv.Pair, from, to []byte) error {
	if !isDamage(err) {
		return err
	}
	if len(pairs) > 0 {
		from = pairs[len(pairs)-1].Key
	}
	return &kv.DamageError{Cause: firstLine(err), Before: pairs, Resume: func() (next []byte, err error) {
		err = d.use(func(db *pebble.DB) (err error) {
			next, err = pastDamage(db, from, to)
			return err
		})
		return next, err
	}}
}

// pastDamage returns the first key after from at which a scan can go on, or else to. It leaps ever
// further until it can read, and then walks back to the damage.
func pastDamage(db *pebble.DB, from, to []byte) ([]byte, error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: append(bytes.Clone(from), 0), UpperBound: to})
	if err != nil {
		return nil, err
	}
	defer iterator.Close() // whose error is the damage

	var start [8]byte
	copy(start[:], from[1:])
	next, base := to, binary.BigEndian.Uint64(start[:])
	for leap := uint64(1); base+leap > base; leap *= 4 {
		probe := binary.BigEndian.AppendUint64([]byte{from[0]}, base+leap)
		if bytes.Compare(probe, to) >= 0 {
			break
		} else if iterator.SeekGE(probe); iterator.Error() == nil {
			next = probe
			break
		}
	}
	for more := iterator.SeekLT(next); more; more = iterator.Prev() {
		next = bytes.Clone(iterator.Key())
	}
	// Walking back stops one key short, since it has to look at the key before each.
	for bad, good := from, next; ; {
		probe := midpoint(bad, good)
		if bytes.Compare(probe, bad) <= 0 || bytes.Compare(probe, good) >= 0 {
			return next, nil
		} else if found := iterator.SeekGE(probe); found && bytes.Compare(iterator.Key(), next) < 0 {
			return probe, nil
		} else if iterator.Error() != nil {
			bad = probe
		} else {
			good = probe
		}
	}
}

// midpoint returns the key halfway between two, which is no longer than the longer.
func midpoint(a, b []byte) []byte {
	size, sum := max(len(a), len(b)), new(big.Int)
	for _, key := range [][]byte{a, b} {
		sum.Add(sum, new(big.Int).Lsh(new(big.Int).SetBytes(key), uint(8*(size-len(key)))))
	}
	return sum.Rsh(sum, 1).FillBytes(make([]byte, size))
}
