package embedded

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded/slots"
	"lanternpost/internal/base/kv"
)

const (
	piecesName = "PIECES"
	// CutName is a file that Open leaves once it has made up for a file of pieces that was cut short. Its reader deletes it.
	CutName = piecesName + ".cut"
	// uncachedAtOnce pieces share a write that goes past the system's cache.
	uncachedAtOnce = 32
)

// pieces keeps large bodies out of Pebble, which would write them three times or more. A slot is synced
// before a row that names it can reach the disk, and is free only once that row's end has been synced.
type pieces struct {
	*slots.File
	path       string
	unsurveyed error         // some owners cannot be read, so all slots that the file had count as held
	noOrphans  atomic.Bool   // a search has left none
	unread     atomic.Bool   // new ones are unlikely to be read here, as on a follower
	named      atomic.Uint64 // the writes to which rows may point

	placing sync.Mutex   // held from reading pointers until their changes are committed
	ended   []slots.Slot // of rows whose end may not have been synced
	freeing sync.Mutex   // held from taking those until they are free
}

// beforeLogWrite makes durable all that the log may be about to name.
func (p *pieces) beforeLogWrite() { p.Sync(p.named.Load()) }

func (p *pieces) endedBytes() int {
	p.placing.Lock()
	defer p.placing.Unlock()
	return len(p.ended) * slots.Size
}

func (p *pieces) close() error {
	if p.File == nil {
		return nil
	}
	return p.Close()
}

// surveyPieces finds out which slots are held.
func (d *database) surveyPieces(db *pebble.DB) error {
	p := &d.disk.pieces
	info, err := d.disk.Stat(p.path)
	if err != nil {
		return err
	}
	var needed int64
	err = eachOwner(db, ownerKey(0), []byte{ownerTable + 1}, func(owner pieceRow) bool {
		p.Hold(owner.slots...)
		needed = max(needed, (int64(slices.Max(owner.slots))+1)*slots.Size)
		return true
	})
	if info.Size() < needed {
		if err := d.makeUpPieces(info.Size(), needed); err != nil {
			return err
		}
	}
	if !errors.Is(err, kv.ErrDamaged) {
		return err
	}
	p.unsurveyed = err
	_, all := p.Usage()
	for slot := range all {
		p.Hold(slot)
	}
	return nil
}

// makeUpPieces lengthens a file that has lost its end, so that only the bodies which were there fail.
// A replica is better refilled, and an empty file has probably been left out of a copy.
func (d *database) makeUpPieces(size, needed int64) error {
	p := &d.disk.pieces
	if d.disk.unsynced || size == 0 {
		return damaged(p.path, fmt.Sprintf("has only %d of its %d bytes", size, needed))
	}
	d.disk.logDamage(p.path)
	sign, err := d.disk.FS.Create(d.disk.PathJoin(d.disk.dir, CutName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	} else if err := errors.Join(sign.Close(), syncFound(d.disk.FS, d.disk.dir)); err != nil {
		return err
	}
	return p.Lengthen(needed)
}

// eachOwner goes down through those in [from, to), for as long as use wants. It may not keep their keys.
func eachOwner(db *pebble.DB, from, to []byte, use func(pieceRow) bool) error {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for more := iterator.Last(); more; more = iterator.Prev() {
		var owner pieceRow
		if owner, err = parsePieceRow(iterator.Value()); err != nil || !use(owner) {
			break
		}
	}
	return errors.Join(asDamage(iterator.Close()), err)
}

// pointerOf returns one without slots if the key has none.
func pointerOf(db *pebble.DB, key []byte) (pieceRow, error) {
	row, err := getRow(db, pointerKey(key))
	if row == nil {
		return pieceRow{}, err
	}
	return parsePieceRow(row)
}

// getPiece takes no lock. It reads again if the piece has meanwhile left its slots.
func (d *database) getPiece(db *pebble.DB, key []byte) ([]byte, error) {
	pointer, err := pointerOf(db, key)
	for err == nil {
		var value []byte
		var failure error
		if pointer.slots == nil {
			value, failure = getRow(db, key)
		} else {
			value, failure = d.readPiece(pointer)
		}
		before := pointer
		if pointer, err = pointerOf(db, key); err == nil && pointer.sum == before.sum && slices.Equal(pointer.slots, before.slots) {
			if pointer.slots != nil && errors.Is(failure, kv.ErrDamaged) {
				d.disk.logDamage(d.disk.pieces.path)
			}
			return value, failure
		}
	}
	return nil, err
}

func (d *database) readPiece(pointer pieceRow) ([]byte, error) {
	size := len(pointer.slots) * slots.Size
	value := make([]byte, size, size+len(pointer.rest))
	switch err := d.disk.pieces.Read(pointer.slots, value); {
	case errors.Is(err, io.EOF) || err == nil && crc32.Checksum(value, castagnoli) != pointer.sum:
		return nil, fmt.Errorf("%w: a piece in %s is not what was saved", kv.ErrDamaged, d.disk.pieces.path)
	case err != nil:
		return nil, asDamage(err)
	}
	return append(value, pointer.rest...), nil
}

// writePieces needs the lock for placing. It returns the pointers of those writes that go into slots.
func (d *database) writePieces(plan *placement, writes []kv.Pair) (pointers []pieceRow, _ error) {
	p := &d.disk.pieces
	large := slices.DeleteFunc(slices.Clone(writes), func(pair kv.Pair) bool { return !goesInSlots(pair) })
	atOnce, add := 1, func(contents [][]byte) ([]slots.Slot, error) { return p.Add(contents[0]) }
	if p.unread.Load() {
		atOnce, add = uncachedAtOnce, p.AddUncached
	}
	for some := range slices.Chunk(large, atOnce) {
		contents, size := make([][]byte, len(some)), 0
		for i, pair := range some {
			contents[i], size = pair.Value[:len(pair.Value)-len(pair.Value)%slots.Size], size+len(pair.Value)
		}
		if err := d.disk.need(logFloor + int64(size)); err != nil {
			return nil, err
		}
		held, err := add(contents)
		if fatalUnlessFull(err) != nil {
			return nil, fmt.Errorf("%w: %w", kv.ErrFull, err)
		}
		p.named.Store(p.Writes())
		plan.taken = append(plan.taken, held...)
		for i, content := range contents {
			count := len(content) / slots.Size
			pointers, held = append(pointers, pieceRow{crc32.Checksum(content, castagnoli), held[:count], some[i].Value[len(content):]}), held[count:]
		}
	}
	return pointers, nil
}

// placement is a commit as Pebble is to see it.
type placement struct {
	rows         []kv.Pair
	taken, ended []slots.Slot
	orphans      bool // it may leave some
}

// commitWithPieces is commit, for writes of which some may be pieces.
func (d *database) commitWithPieces(db *pebble.DB, writes []kv.Pair, options *pebble.WriteOptions) error {
	if !slices.ContainsFunc(writes, func(pair kv.Pair) bool { return kv.IsPieceKey(pair.Key) }) {
		return d.commit(db, writes, options)
	}
	return d.commitPlacement(db, options, func(plan *placement) error {
		written, err := d.writePieces(plan, writes)
		if err != nil {
			return err
		}
		plan.rows = make([]kv.Pair, 0, 2*len(writes))
		pointers := map[string]pieceRow{} // as the writes so far have left them
		for _, pair := range writes {
			if !kv.IsPieceKey(pair.Key) {
				plan.rows = append(plan.rows, pair)
				continue
			} else if err := plan.remove(db, pair.Key, pointers); err != nil {
				return err
			}
			pointers[string(pair.Key)] = pieceRow{}
			if goesInSlots(pair) {
				plan.rows = append(plan.rows, written[0].writes(pair.Key)...)
				pointers[string(pair.Key)], written = written[0], written[1:]
			} else if pair.Value != nil {
				plan.rows = append(plan.rows, pair)
			}
		}
		return nil
	})
}

// remove deletes whichever rows a piece has. Damage does not stop that, but it leaves an orphan.
func (plan *placement) remove(db *pebble.DB, key []byte, pointers map[string]pieceRow) (err error) {
	pointer, again := pointers[string(key)]
	var own []byte
	if !again {
		if pointer, err = pointerOf(db, key); err == nil && pointer.slots == nil {
			own, err = getRow(db, key)
		}
	}
	switch {
	case pointer.slots != nil:
		plan.rows = append(plan.rows, kv.Pair{Key: pointerKey(key)})
		plan.disown(pointer, pointer.slots)
	case errors.Is(err, kv.ErrDamaged):
		plan.rows, plan.orphans = append(plan.rows, kv.Pair{Key: key}, kv.Pair{Key: pointerKey(key)}), true
	case err != nil:
		return err
	case again || own != nil:
		plan.rows = append(plan.rows, kv.Pair{Key: key})
	}
	return nil
}

func (plan *placement) disown(row pieceRow, ended []slots.Slot) {
	plan.rows, plan.ended = append(plan.rows, kv.Pair{Key: row.ownerKey()}), append(plan.ended, ended...)
}

// commitPlacement keeps all pointers still while one is worked out and committed.
func (d *database) commitPlacement(db *pebble.DB, options *pebble.WriteOptions, workOut func(*placement) error) error {
	p := &d.disk.pieces
	p.placing.Lock()
	defer p.placing.Unlock()
	var plan placement
	err := workOut(&plan)
	if err == nil {
		err = d.commit(db, plan.rows, options)
	}
	if plan.orphans {
		p.noOrphans.Store(false)
	}
	if err != nil {
		p.Release(plan.taken)
	} else if options.Sync {
		p.Release(plan.ended)
	} else {
		p.ended = append(p.ended, plan.ended...)
	}
	return err
}

// sync makes all earlier commits durable, and frees the slots of what they have deleted.
func (d *database) sync(db *pebble.DB) error {
	p := &d.disk.pieces
	p.freeing.Lock()
	defer p.freeing.Unlock()
	p.placing.Lock()
	ended := p.ended
	p.ended = nil
	p.placing.Unlock()
	err := db.LogData(nil, pebble.Sync)
	if err == nil {
		p.Release(ended)
	}
	return err
}

func getRow(db *pebble.DB, key []byte) ([]byte, error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, asDamage(err)
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}
