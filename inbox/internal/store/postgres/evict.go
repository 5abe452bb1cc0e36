package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// A process that hangs with a turn loses its session to those that wait. The server cannot be left to
// end it, since its timeouts do not cover one that stops in mid-message. A process that is only slow
// shows that it lives on its listening connection, with a statement that names the sessions in its turns.
const (
	// turnPatience is how long a turn may wait for a process that says nothing. A session's statement is read a moment
	// before its wait, so one that has just got its turn looks silent, and has takingPatience. One whose process lives has slowPatience.
	turnPatience, takingPatience, slowPatience = "1s", "3s", "5s"
	vouchInterval                              = 250 * time.Millisecond

	vouching = "select pg_sleep(%g) -- vouches for"

	// evictSilent returns the transactions that it has found waiting for their processes. With track_activities off,
	// the server does not say for how long, so it ends those of $1, which it found a turnPatience earlier.
	evictSilent = `select name, case when silent then pg_terminate_backend(pid) end from (
		select distinct pid, pid || ' ' || virtualtransaction as name, coalesce(state_change < clock_timestamp() - case
				when exists (select from pg_stat_activity listener where listener.query like 'select pg_sleep(%) -- vouches for% ' || holder.pid || ' %'
					and listener.state_change > clock_timestamp() - interval '` + turnPatience + `') then interval '` + slowPatience + `'
				when query like '%pg_advisory_xact_lock%' then interval '` + takingPatience + `'
				else interval '` + turnPatience + `' end,
			pid || ' ' || virtualtransaction = any($1)) as silent
		from pg_locks join pg_stat_activity holder using (pid)
		where locktype = 'advisory' and granted and classid = ` + lockSpace + `::oid and datname = current_database() and wait_event_type = 'Client'
	) holders`
)

// evict takes what its last call in the same wait has returned.
func (w *writer) evict(ctx context.Context, suspects []string) ([]string, error) {
	rows, _ := w.conn.Query(ctx, evictSilent, suspects) // its error comes with the rows
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (name string, err error) {
		err = row.Scan(&name, nil)
		return name, err
	})
}

// vouch returns a statement that takes a pause, and whether it names any session.
func (d *DB) vouch(pause time.Duration) (statement string, needed bool) {
	statement = fmt.Sprintf(vouching, pause.Seconds())
	for i := range d.writers {
		if session := d.writers[i].working.Load(); session != 0 {
			statement, needed = fmt.Sprint(statement, " ", session), true
		}
	}
	return statement + " .", needed
}
