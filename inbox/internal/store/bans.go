package store

import (
	"context"
	"errors"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// BannedIn returns the banned streams of a shard that does not run. It goes on past damage, and then returns that too.
func BannedIn(ctx context.Context, stopped kv.Reader) (banned []message.StreamID, _ error) {
	begin, err := readStopped(ctx, stopped)
	if err != nil {
		return nil, err
	}
	var result outcome
	for from, named := key(in(tableStream)), begin().names; from != nil && result.note(context.Cause(ctx)); {
		rows, err := stopped.Scan(ctx, from, in(tableStream).end(), pageRows)
		result.note(err)
		if damage, ok := errors.AsType[*kv.DamageError](err); ok {
			rows = damage.Before
			from, err = damage.Resume()
			result.note(err)
		} else if from = nil; len(rows) > 0 {
			from = after(rows[len(rows)-1].Key)
		}
		for _, row := range rows {
			if record, err := decode[streamRecord](row.Value); result.note(err) && record.Banned {
				banned = append(banned, named.streamOf(row.Key))
			}
		}
	}
	return banned, result.err()
}
