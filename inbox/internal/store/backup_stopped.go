package store

import (
	"context"
	"errors"
	"fmt"

	"lanternpost/internal/base/kv"
)

// stoppedDB has as much of a database as a backup's walk uses.
type stoppedDB struct {
	kv.DB
	rows kv.Reader
}

func (d stoppedDB) Get(ctx context.Context, keys ...key) ([][]byte, error) {
	return d.rows.Get(ctx, keys...)
}

func (d stoppedDB) Scan(ctx context.Context, from, to key, limit int) ([]kv.Pair, error) {
	return d.rows.Scan(ctx, from, to, limit)
}

func (d stoppedDB) Update(_ context.Context, look func(kv.Tx) (kv.Changes, error)) error {
	_, err := look(kv.Tx{Reader: d.rows})
	return err
}

// EmptyPage is the whole backup of a shard that has no rows.
func EmptyPage() []byte { return encode(&BackupPage{Last: true}) }

// BackUpRows gives the pages of a shard that does not run, whose index counts from 0. Like Backup, it leaves out and names what is damaged.
func BackUpRows(ctx context.Context, rows kv.Reader, index int, add func(page []byte) error) (leftOut []string, _ error) {
	s, b := &shard{common: new(common), db: stoppedDB{rows: rows}, private: true, ordinal: ordinal{Index: uint8(index)}}, &backup{next: key{1}}
	for page, named := (BackupPage{}), (BodyID{}); !page.Last; {
		found, err := s.walkOn(ctx, b)
		count := 0
		for size := 0; count < len(found) && size < kv.ScanBytes; count++ {
			size += backlogOf(found[count])
		}
		if page = (BackupPage{Writes: found[:count], Last: count == 0}); count < len(found) {
			b.next = found[count].Key
		} else if page.Last && err == nil {
			err = s.addGaps(ctx, b, &page)
		}
		for _, row := range page.Writes {
			if row.Key[0] == tablePiece && isLeftOut(row.Value) && BodyID(row.Key[1:]) != named {
				named = BodyID(row.Key[1:])
				page.LeftOut = append(page.LeftOut, s.nameStoppedHolder(ctx, named))
			}
		}
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return nil, err
		} else if err := add(encode(&page)); err != nil {
			return nil, err
		}
		leftOut = append(leftOut, page.LeftOut...)
	}
	return leftOut, nil
}

func (s *shard) nameStoppedHolder(ctx context.Context, body BodyID) string {
	if k, entry := search(ctx, s, tableLog, func(r entryRecord) bool { return r.Body == body }); k != nil {
		return fmt.Sprintf("message %s is damaged", entry.at(Place(lastNumber(k))).Ref().Short())
	}
	return fmt.Sprintf("a reply or an unfinished attachment in shard %d is damaged", s.ordinal.Index+1)
}
