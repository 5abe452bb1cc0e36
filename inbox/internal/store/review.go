package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/base/kv"
)

// review is one transaction's walk over the settled places that a consumer has not acknowledged, oldest first. It
// takes in the consumer's refs, stretches its runs over the empty places beside them, and gathers its next page.
type review struct {
	refs  sortedRefs
	limit int

	acked  runs[Place]
	page   []kv.Pair
	passed int             // messages that it has left out of a full page
	size   int             // of the page
	large  bool            // the page has been dropped for its size
	damage *kv.DamageError // that ended the walk
	err    error
}

func (r *review) full() bool { return len(r.page) >= r.limit || r.size >= kv.ScanBytes }

// isLarge reports whether the page has more than SmallPage bytes, with the messages that are in pieces.
func (r *review) isLarge() bool {
	size := int64(r.size)
	for i := 0; i < len(r.page) && size <= SmallPage; i++ {
		if record, _ := decode[entryRecord](r.page[i].Value); record.Number != 0 { // reading the page reports any damage
			size += record.Size
		}
	}
	return size > SmallPage
}

// walk changes nothing but the review. from must be the transaction that stores acked.
func (r *review) walk(ctx context.Context, from kv.Reader, settled Place) error {
	var gaps runs[Place]
	if settled > 0 {
		gaps.add(1, settled)
	}
	for _, run := range r.acked {
		gaps.cut(run[0], run[1])
	}
	unseen := r.refs.places()
	for r.damage == nil {
		spare := MaxPage - r.passed
		if r.full() { // it goes on only for the refs' sake, as far as a page that gave them can have reached
			if len(unseen) == 0 || spare <= 0 {
				break
			}
			gaps.cut(min(unseen[len(unseen)-1], settled)+1, settled)
		}
		if len(gaps) == 0 {
			break
		}
		wanted := r.limit - len(r.page)
		if r.full() {
			wanted = min(spare, MaxPage/4)
		}
		rows, looked, err := firstRows(ctx, from, gaps, wanted+len(unseen))
		if errors.As(err, &r.damage) {
			rows, looked = r.damage.Before, gaps[0][0]-1
			if len(rows) > 0 {
				looked = placeOf(rows[len(rows)-1])
			}
		} else if err != nil {
			return err
		}
		if err := r.take(rows, gaps[0][0], looked); err != nil {
			return err
		}
		gaps.cut(1, looked)
		unseen = slices.DeleteFunc(unseen, func(place Place) bool { return place <= looked })
	}
	return r.takeSingly(ctx, from, slices.DeleteFunc(unseen, r.acked.has))
}

// firstRows returns the log's first rows in some gaps, and the place up to which the gaps have no others.
func firstRows(ctx context.Context, from kv.Reader, gaps runs[Place], limit int) (_ []kv.Pair, looked Place, _ error) {
	var single []Place // a message that was passed over leaves a gap of one place, and many of those take one round trip
	for _, gap := range gaps[:min(len(gaps), limit, entriesAtOnce)] {
		if gap[0] != gap[1] {
			break
		}
		single = append(single, gap[0])
	}
	if len(single) > 1 {
		rows, err := rowsAt(ctx, from, single)
		return rows, single[len(single)-1], err
	}
	rows, err := from.Scan(ctx, logKey(gaps[0][0]), logKey(gaps[0][1]+1), limit)
	if len(rows) > 0 && stoppedShort(rows, limit) {
		return rows, placeOf(rows[len(rows)-1]), err
	}
	return rows, gaps[0][1], err
}

// take goes through all the rows that are not acknowledged from one settled place to another.
func (r *review) take(rows []kv.Pair, from, to Place) error {
	for _, row := range rows {
		if named, err := r.refs.name(row); err != nil {
			return err
		} else if named {
			continue
		}
		r.span(from, placeOf(row)-1)
		if from = placeOf(row) + 1; !r.full() {
			r.page, r.size = append(r.page, row), r.size+len(row.Value)
		} else {
			r.passed++
		}
	}
	r.span(from, to)
	return nil
}

// span acknowledges places that hold nothing for the consumer. Those between two messages that it has yet to get would only add a run.
func (r *review) span(from, to Place) {
	if first, end := r.acked.overlapping(from-1, to+1); from <= to && (from == 1 || first < end || r.refs.within(from, to)) {
		r.acked.add(from, to)
	}
}

// takeSingly takes in the refs to some places that the walk has not come to, and which may not be settled.
func (r *review) takeSingly(ctx context.Context, from kv.Reader, places []Place) error {
	for part := range slices.Chunk(places, entriesAtOnce) {
		rows, err := r.refs.namedAt(ctx, from, part)
		if err != nil {
			return err
		}
		for _, row := range rows {
			r.acked.add(placeOf(row), placeOf(row))
		}
	}
	return nil
}

// obstacle returns the damage, if any, that ended a consumer's walk, with the way past it.
func (s *shard) obstacle(ctx context.Context, c consumer, damage *kv.DamageError) error {
	if damage == nil {
		return nil
	} else if next, err := damage.Resume(); err != nil || next[0] != tableLog {
		return damage
	} else if asOf, err := s.asOfThrough(ctx, c, firstPlaceFrom(next)-1); err == nil {
		return fmt.Errorf("%w; to read on without the damaged messages: PUT consumers/%s?skip=all&as_of=%s", damage, c, asOf)
	}
	return damage
}

// firstPlaceFrom returns the first place whose key is not before k, which is in the log's table.
func firstPlaceFrom(k key) Place {
	size := len(logKey(0))
	if len(k) > size {
		return Place(lastNumber(k[:size])) + 1
	}
	return Place(lastNumber(slices.Concat(k, make(key, size-len(k)))))
}

// sortedRefs are in the order of their places.
type sortedRefs []Ref

func sortRefs(refs []Ref) sortedRefs {
	return slices.SortedFunc(slices.Values(refs), func(a, b Ref) int { return cmp.Compare(a.Number, b.Number) })
}

// from returns those to a place and to later ones.
func (refs sortedRefs) from(place Place) sortedRefs {
	first, _ := slices.BinarySearchFunc(refs, place, func(r Ref, p Place) int { return cmp.Compare(r.Place(), p) })
	return refs[first:]
}

func (refs sortedRefs) within(from, to Place) bool {
	rest := refs.from(from)
	return len(rest) > 0 && rest[0].Place() <= to
}

func (refs sortedRefs) places() (places []Place) {
	for _, ref := range refs {
		places = append(places, ref.Place())
	}
	return slices.Compact(places)
}

// name reports whether one of them names what a row of the log holds. A place alone never does.
func (refs sortedRefs) name(row kv.Pair) (bool, error) {
	for _, ref := range refs.from(placeOf(row)) {
		if ref.Place() != placeOf(row) {
			break
		} else if entry, err := decode[entryRecord](row.Value); err != nil || entry.isNamedBy(ref) {
			return err == nil, err
		}
	}
	return false, nil
}

// namedAt returns the log's rows in some places that one of them names.
func (refs sortedRefs) namedAt(ctx context.Context, from kv.Reader, places []Place) (named []kv.Pair, _ error) {
	rows, err := rowsAt(ctx, from, places)
	for _, row := range rows {
		if is, err := refs.name(row); err != nil {
			return nil, err
		} else if is {
			named = append(named, row)
		}
	}
	return named, err
}
