package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

const (
	// askStandby returns how much of the log a standby has, and an ID from which no transaction has ended there.
	askStandby = `select (greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint, pg_snapshot_xmax(pg_current_snapshot())::text::bigint`
	// askPrimary also tells whether a client of the log has reported a place that the server has not reached.
	// A transaction's age is counted from the next ID, and takes none.
	askPrimary = `select (pg_current_wal_insert_lsn() - '0/0')::bigint, ended::text::bigint + age(ended::xid),
			exists (select from (select restart_lsn from pg_get_replication_slots() where slot_type = 'physical'
				union all select flush_lsn from pg_stat_get_wal_senders()) clients (held) where held > pg_current_wal_insert_lsn())
		from pg_snapshot_xmax(pg_current_snapshot()) ended`

	// The row with the key 0 never changes, so its xmin changes only when the table is loaded from a dump.
	tableOwner   = `(select xmin::text::bigint from lanternpost_data where key = '\x00')`
	askLastStamp = `select ('x' || encode(substr(key, 2, 8), 'hex'))::bit(64)::bigint, ` + tableOwner + `, ('x' || encode(value, 'hex'))::bit(64)::bigint
		from lanternpost_data where key > '\x00' and key < '\x01' order by 1 desc, 3 desc limit 1`
	// askCommit tells whether a stamp is there, and whether the table has been loaded since. A load can take its ID
	// before the last commit, but no old disk has another table in the same run.
	askCommit = `select exists (select from lanternpost_data where key between '\x00' || int8send($1) and '\x00' || int8send($1) || '\xff' and value >= int8send($2)),
		$4 and ` + tableOwner + ` is distinct from $3 or exists (select from lanternpost_data, pg_snapshot_xmax(pg_current_snapshot()) ended
			where key = '\x00' and age(xmin) >= 0 and ended::text::bigint + age(ended::xid) - age(xmin) > $2)`
)

// Roll returns the addresses of the processes that served from the database in its last two or three days.
func (d *DB) Roll(ctx context.Context) (roll []string, _ error) {
	err := d.readIfPresent(ctx, "lanternpost_roll", "select array_agg(process order by process) from lanternpost_roll", &roll)
	return roll, err
}

func (d *DB) readIfPresent(ctx context.Context, table, query string, into any) error {
	if has, err := d.primary.hasTable(ctx, table); !has {
		return err
	}
	return d.primary.conn.QueryRow(ctx, query).Scan(into)
}

// CheckLatest returns ErrBehind if another host or a folder's note knows of more than the primary has,
// and ErrUnheard if a host that is not gone cannot be asked.
func (d *DB) CheckLatest(ctx context.Context, notes []Note, gone []string) error {
	for _, s := range d.hosts {
		if err := d.compareWith(ctx, s, gone); err != nil {
			return err
		}
	}
	var record struct{ Accepted, Refused int64 } // the second is a cluster
	if err := d.readIfPresent(ctx, "lanternpost_run", "select coalesce((select record from lanternpost_run limit 1), '{}')", &record); err != nil {
		return err
	}
	own := Note{Cluster: d.primary.cluster, Accepted: record.Accepted}
	if record.Refused == own.Cluster {
		own.Refused = d.primary.timeline
	}
	return d.checkNotes(ctx, inForce(append(slices.Clone(notes), own)))
}

func inForce(notes []Note) []Note {
	accepted := map[int64]int64{}
	for _, note := range notes {
		accepted[note.Cluster] = max(accepted[note.Cluster], note.Accepted)
	}
	return slices.DeleteFunc(notes, func(note Note) bool { return note.Accepted < accepted[note.Cluster] })
}

// progress is how far a server is.
type progress struct {
	place, next int64 // in the log, and among transaction IDs
	outrun      bool
}

func (d *DB) progress(ctx context.Context) (p progress, _ error) {
	err := d.primary.conn.QueryRow(ctx, askPrimary).Scan(&p.place, &p.next, &p.outrun)
	return p, err
}

func (d *DB) compareWith(ctx context.Context, s *server, gone []string) error {
	switch {
	case s.failure != nil && s.isAmong(gone):
		return nil
	case s.failure != nil:
		return fmt.Errorf("%w, since %s cannot be asked: start that server, or give --gone %[2]s: %w", ErrUnheard, s.name, s.failure)
	case s.cluster == d.primary.cluster && s.timeline < d.primary.timeline: // a former primary has commits that nobody was told of
		return nil
	case !s.standby && s.started.Equal(d.primary.started):
		return nil
	case !s.standby || s.cluster != d.primary.cluster:
		return fmt.Errorf("%w, since %s is no standby of %s: take the wrong one out of the URL", ErrUnheard, s.name, d.primary.name)
	}
	var standby progress
	var last commit
	if err := s.conn.QueryRow(ctx, askStandby).Scan(&standby.place, &standby.next); err != nil {
		return err
	} else if has, err := s.hasTable(ctx, "lanternpost_data"); err != nil {
		return err
	} else if has {
		if err := s.conn.QueryRow(ctx, askLastStamp).Scan(&last.Started, &last.Table, &last.Transaction); err != nil && !errors.Is(err, pgx.ErrNoRows) {
			return err
		}
	}
	primary, err := d.progress(ctx) // last, so that no sound standby is past it
	held, reloaded, unread := d.holds(ctx, last)
	if err = cmp.Or(err, unread); err == nil && (standby.place > primary.place || standby.next > primary.next || !held && !reloaded) {
		return fmt.Errorf("%w: the standby at %s is further on", ErrBehind, s.name)
	}
	return err
}

// checkNotes wants the newest commit to be there. An earlier one may have been given up by loading a dump.
func (d *DB) checkNotes(ctx context.Context, notes []Note) error {
	primary, err := d.progress(ctx)
	if err != nil {
		return err
	} else if primary.outrun {
		return fmt.Errorf("%w: a standby or its slot reports a later place in the log", ErrBehind)
	}
	newest := slices.MaxFunc(notes, func(a, b Note) int {
		return cmp.Or(cmp.Compare(a.Confirmed.Started, b.Confirmed.Started), cmp.Compare(a.Confirmed.Transaction, b.Confirmed.Transaction))
	})
	for _, note := range notes {
		own := note.Cluster == d.primary.cluster
		if own && (note.Refused >= d.primary.timeline || note.Reached > primary.next) {
			return fmt.Errorf("%w: the inbox has already refused this primary", ErrBehind)
		} else if held, reloaded, err := d.holds(ctx, note.Confirmed); err != nil {
			return err
		} else if !held && (note == newest || own && !reloaded) {
			return fmt.Errorf("%w: a folder has noted a commit that is not there", ErrBehind)
		}
	}
	return nil
}

func (d *DB) holds(ctx context.Context, c commit) (held, reloaded bool, _ error) {
	if c == (commit{}) {
		return true, false, nil
	}
	sameRun := c.Started == d.primary.started.UnixMicro()
	err := d.primary.conn.QueryRow(ctx, askCommit, c.Started, c.Transaction, c.Table, sameRun).Scan(&held, &reloaded)
	return held, reloaded, err
}
