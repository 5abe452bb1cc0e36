package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// A standby that has restarted may have gone back with its primary. Only the folder of a process that served meanwhile
// can then show an old disk. So the database keeps a roll of its processes, and such a run waits to hear from each.

const (
	createRoll = lockRecord + "; create table if not exists lanternpost_roll (process text primary key, seen date not null)"
	signRoll   = `insert into lanternpost_roll select $1, current_date where not exists (select from lanternpost_roll where process = $1 and seen = current_date)
		on conflict (process) do update set seen = excluded.seen`
	// pruneRoll forgets the processes that have been retired. The one that does so has noted all their commits.
	pruneRoll = "delete from lanternpost_roll where seen < current_date - 2"

	rollInterval = time.Minute
	// promotionPatience is enough for a process that runs to find the new primary.
	promotionPatience = 20 * time.Second
)

// ServeAs follows Remember. It names a process that gives receipts, as its operator knows it.
func (d *DB) ServeAs(process string) {
	if d.lineage.memory.last.keepIn(d.lineage.memory.path+lastSuffix, process); !d.alone {
		d.lineage.process = process
	}
}

// enrol does not wait for the disks, since a commit that counts carries it along.
func (l *lineage) enrol(ctx context.Context, conn *pgx.Conn) error {
	if l.process == "" {
		return nil
	} else if roll, err := readRoll(ctx, conn); err != nil || slices.Contains(roll, l.process) {
		return err
	} else if _, err := conn.Exec(ctx, createRoll); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, signRoll, l.process)
	return err
}

// tendRoll leaves a failure to its next call.
func (d *DB) tendRoll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if _, err := d.pool.Exec(ctx, signRoll, d.lineage.process); err == nil {
		_, _ = d.pool.Exec(ctx, pruneRoll)
	}
}

// Roll returns the processes that have lately served from the database.
func (d *DB) Roll(ctx context.Context) ([]string, error) {
	if d.alone {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	conn, err := d.finder.connect(ctx, func(*pgx.ConnConfig) {})
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	return readRoll(ctx, conn)
}

func readRoll(ctx context.Context, conn *pgx.Conn) (roll []string, _ error) {
	err := conn.QueryRow(ctx, "select array_agg(process order by process) from lanternpost_roll").Scan(&roll)
	if hasCode(err, undefinedTable) {
		return nil, nil
	}
	return roll, err
}

func startsOf(others []other) (starts []int64) {
	for _, o := range others {
		if o.failure == nil && o.agrees() {
			starts = append(starts, o.started)
		}
	}
	slices.Sort(starts)
	return starts
}

// witnessesNeeded returns the processes that must be heard on a new run, given the last verdict on its disk.
// None is needed if every standby has run since then. A promotion waits only until some time, since a process may have died with the primary.
func (v verdict) witnessesNeeded(ctx context.Context, conn *pgx.Conn, primary progress, others []other) (_ []string, until int64, _ error) {
	restarted := slices.ContainsFunc(others, func(o other) bool { return !slices.Contains(v.Starts, o.started) })
	switch {
	case v.Run.Cluster != primary.Cluster, v.Unheard == nil && !primary.promoted && !restarted:
		return nil, 0, nil
	case primary.promoted && (v.Unheard == nil || v.Until != 0):
		until = primary.now + int64(promotionPatience.Seconds())
	}
	roll, err := readRoll(ctx, conn)
	return roll, until, err
}

// without returns nil if none is left.
func without(names []string, drop func(string) bool) (left []string) {
	for _, name := range names {
		if !drop(name) {
			left = append(left, name)
		}
	}
	return left
}

func awaitProcesses(v verdict) error {
	unheard := v.Unheard
	if unheard == nil {
		return nil
	} else if v.Until != 0 {
		return fmt.Errorf("%w, and after a promotion, for up to %v, with the inbox process at %s", errAwaited, promotionPatience, strings.Join(unheard, " and the one at "))
	}
	return fmt.Errorf("%w, and since those may have gone back too, with the folder of each inbox process: start the one at %s, "+
		"or, if you are sure that the primary is on its latest disk, run `lanternpost inbox standby-gone %s`",
		errAwaited, strings.Join(unheard, " and the one at "), strings.Join(unheard, " "))
}
