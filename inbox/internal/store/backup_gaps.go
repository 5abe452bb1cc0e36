package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/base/kv"
)

const gapsLeftOut = "a table is damaged, and a store that is restored from this backup will call the same part damaged"

// gaplessTables have no gaps. The first two are saved apart, and any restore may take back the rows of the others.
var gaplessTables = []byte{tableHeader, tableLane, tableVerdict, tableTokens, tableConsumer, tableTicket}

// walkOn returns a backup's next rows, and moves it on. It returns none only at the end.
func (s *shard) walkOn(ctx context.Context, b *backup) ([]kv.Pair, error) {
	for to := (key{255}); b.next[0] < 255; to = (key{b.next[0] + 1}) { // a database that is not shared reads across tables, but finds a way past damage only within one
		rows, err := s.rowsToBackUp(ctx, b.next, to)
		damage, damaged := errors.AsType[*kv.DamageError](err)
		if damaged && s.private {
			rows, err = damage.Before, nil
		}
		switch {
		case err != nil:
			return nil, err
		case len(rows) > 0:
			b.next = after(rows[len(rows)-1].Key)
			return rows, nil
		case !damaged:
			b.next = to
		case to[0] == b.next[0]+1:
			end, err := damage.Resume()
			if err != nil {
				return nil, err
			} else if err := s.passGap(ctx, b, end); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}

// passGap notes that a backup lacks the keys up to end.
func (s *shard) passGap(ctx context.Context, b *backup, end key) error {
	_, totals, err := s.vitalRows(ctx)
	if err != nil {
		return err
	}
	lacked := gap{b.next, end}
	if b.next[0] == tableLog { // so that later messages can be read
		lacked.to = firstOf(end, logKey(totals.Head+1))
	}
	if !slices.Contains(gaplessTables, b.next[0]) && bytes.Compare(lacked.from, lacked.to) < 0 {
		b.gaps = append(b.gaps, lacked)
	}
	b.next, b.metDamage = end, true
	return nil
}

// vitalRows returns those without which no store opens. A transaction has them from memory.
func (s *shard) vitalRows(ctx context.Context) (h header, totals laneRecord, _ error) {
	err := s.db.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		values, err := tx.Get(ctx, in(tableHeader), totalsKey())
		if err != nil {
			return kv.Changes{}, err
		}
		return kv.Changes{}, errors.Join(decodeInto(&h, values[0]), decodeInto(&totals, values[1]))
	})
	return h, totals, err
}

// addGaps completes a backup's last page.
func (s *shard) addGaps(ctx context.Context, b *backup, last *BackupPage) error {
	if _, gapped := s.db.(gappedDB); !gapped && !b.metDamage {
		return nil
	}
	h, totals, err := s.vitalRows(ctx)
	if err != nil {
		return err
	}
	earlier, err := h.gaps()
	if all := joinGaps(slices.Concat(earlier, b.gaps)); all != nil {
		h.Gaps = string(encode(&all))
		last.LeftOut = all.messages(s.ordinal)
	}
	last.Writes = append(last.Writes, kv.Pair{Key: in(tableHeader), Value: encode(&h)}, kv.Pair{Key: totalsKey(), Value: encode(&totals)})
	last.LeftOut = append(last.LeftOut, gapsLeftOut)
	return err
}

// messages names the places that lie in the gaps.
func (all gaps) messages(shard ordinal) (named []string) {
	for g, found := all.firstIn(logKey(1), logKey(All)); found; g, found = all.firstIn(g.to, logKey(All)) {
		if first, end := firstPlaceFrom(g.from), firstPlaceFrom(g.to); first < end {
			named = append(named, fmt.Sprintf("any messages of shard %d in the places %d to %d cannot be read", shard.Index+1, first, end-1))
		}
	}
	return named
}

// HasGaps reports whether the page ends a backup that only a lone store can be restored from.
func (p BackupPage) HasGaps() bool {
	return slices.ContainsFunc(p.Writes, func(row kv.Pair) bool {
		if !bytes.Equal(row.Key, in(tableHeader)) {
			return false
		}
		h, _ := decode[header](row.Value) // opening the store reports any damage
		return h.Gaps != ""
	})
}
