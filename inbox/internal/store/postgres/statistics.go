package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
)

// The server's statistics keep samples of a table's values, and leave them in their file when they go. They may
// have rows from before the seal, or an old key, while the column of keys is sampled or has a comment.
const (
	stopSampling  = "alter table lanternpost_keys alter sealed set statistics 0"
	doubtSamples  = "alter table lanternpost_keys alter sealed set statistics -1"
	askStatistics = `select attstattarget is distinct from 0, col_description(attrelid, attnum) is not null,
			(select pg_has_role(datdba, 'usage') from pg_database where datname = current_database())
		from pg_attribute where attrelid = 'lanternpost_keys'::regclass and attname = 'sealed'`
	// Naming a column's type drops its samples. The server keeps them for as long as the rows that the update leaves behind.
	dropSamples = stopSampling + `, alter sealed type bytea;
		update lanternpost_keys set made = made;
		comment on column lanternpost_keys.sealed is 'old statistics are being erased'`
)

var errNotOwner = errors.New("the server's statistics may keep messages or a key from an earlier release, and this role may not erase them: " +
	"run \"vacuum full pg_statistic\" in the database as its owner")

// EraseStatistics rids the server's files of the samples that it took under an earlier release.
// If an older transaction is in the way, RenewKey finishes the work.
func (d *DB) EraseStatistics(ctx context.Context) error {
	return d.asRenewer(ctx, func(*pgx.Conn) error { return nil })
}

func eraseStatistics(ctx context.Context, conn *pgx.Conn) error {
	var sampled, erasing, owner bool
	if err := conn.QueryRow(ctx, askStatistics).Scan(&sampled, &erasing, &owner); err != nil || !sampled && !erasing {
		return err
	}
	if sampled {
		if _, err := conn.Exec(ctx, dropSamples); err != nil {
			return err
		}
	}
	if erased, err := rewriteKeys(ctx, conn); err != nil || !erased {
		return err
	} else if _, err := conn.Exec(ctx, "vacuum full pg_statistic"); err != nil {
		return err
	} else if _, err := conn.Exec(ctx, "comment on column lanternpost_keys.sealed is null"); err != nil || owner {
		return err
	}
	return errNotOwner
}
