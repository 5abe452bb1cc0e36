package postgres

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lanternpost/internal/base/kv"
)

// A transaction takes two round trips, and one more for each read that it did not expect.
// The first takes the turn and reads, and the last writes, commits and checks the commit.
//
// Turns are advisory locks, whose waiters are served in order. A lane's own turn also holds a
// share of the turn of all lanes.
const (
	beginAfresh = "begin isolation level read committed" // each statement sees what was committed before it

	lockSpace = "hashtext('lanternpost turns')"
	takeAll   = "select pg_advisory_xact_lock(" + lockSpace + ", -1)"
	takeLane  = "select pg_advisory_xact_lock_shared(" + lockSpace + ", -1), pg_advisory_xact_lock(" + lockSpace + ", $1)"

	// shareLane also takes a seat. Those are numbered after the lanes.
	shareLane = "select pg_advisory_xact_lock_shared(" + lockSpace + ", -1), pg_advisory_xact_lock_shared(" + lockSpace + ", $1), " +
		"pg_advisory_xact_lock(" + lockSpace + ", $2)"
	takeClaims = "select count(pg_advisory_xact_lock(hashtext('lanternpost claims'), claim)) from unnest($1::int[]) claim"

	// beginTurn returns a tableState. The row with the key 0 is never changed, so its xmin changes
	// only when the table is loaded from a dump. That with the key 255 holds a keyID.
	beginTurn = `select pg_postmaster_start_time() || ' ' || mark.xmin, mark.xmin::text, pg_conf_load_time(), newest.value, clock_timestamp()
		from lanternpost_data mark, lanternpost_data newest where mark.key = '\x00' and newest.key = '\xff'`

	writeRows = `with deleted as (delete from lanternpost_data where key = any($3))
		insert into lanternpost_data select * from unnest($1::bytea[], $2::bytea[])
		on conflict (key) do update set value = excluded.value`

	// A transaction commits without waiting, so that the next has its turn at once. Then awaitDisks puts
	// an empty record in the server's log, whose commit waits until all before it is on both disks.
	// That covers what the transaction has read too, which may have been visible and not yet durable.
	awaitDisks = "select set_config('synchronous_commit', 'on', true), " +
		"set_config('" + awaited + "', pg_logical_emit_message(true, '" + channel + "', '')::text, false)"
	// awaited is a setting of the session, which holds that record's place in the log.
	awaited = "lanternpost.awaited"

	// checkSettings is asked after a commit, since the settings that count are those in force
	// while it waited for the disks.
	checkSettings = `select current_setting('fsync')::bool, current_setting('synchronous_standby_names') <> '',
		` + listClients + `, exists (select from pg_stat_get_wal_senders()), ` + clientAhead + `, pg_conf_load_time(),
		case when current_setting('synchronous_standby_names') like '%*%' then (` + askHolder + `) else '` + heldByStandby + `' end,
		coalesce((nullif(current_setting('` + awaited + `', true), '')::pg_lsn - '0/0')::bigint, 0)`

	// News follows the commit, in a transaction of its own, because those that notify commit one at a
	// time. It is sent along with the commit, so the server passes it on even if this process dies,
	// unless that cuts the batch in two.
	tellNews = "select pg_notify('" + channel + "', item) from unnest($1::text[]) item"
)

var (
	errNoSync    = errors.New("the server runs with fsync off, so a power cut would lose acknowledged messages")
	errNoStandby = errors.New("the server has no synchronous standby, so the loss of its disk would lose acknowledged messages: " +
		"name its standbys in synchronous_standby_names, or accept that by adding standby=none to the URL")
	errStandbyGone = errors.New("no standby is connected to the server")
	errUnmarked    = errors.New("the table is being emptied")
)

// tableState is what a transaction finds as it begins.
type tableState struct {
	instance string    // the server's run, and its copy of the table
	copy     string    // the latter alone
	loaded   time.Time // when the session last read the server's settings
	key      keyID     // under which rows are to be sealed
	clock    time.Time // the server's
	seen     time.Time // this machine's, as that arrived
}

func (s *tableState) scan(row pgx.Row) error {
	var key []byte
	err := row.Scan(&s.instance, &s.copy, &s.loaded, &key, &s.clock)
	s.seen = time.Now()
	if s.key = idAt(key, 0); errors.Is(err, pgx.ErrNoRows) {
		return errUnmarked
	}
	return err
}

// Clock implements kv.Timekeeper. It holds even if this machine's clock has been set since.
func (d *DB) Clock() (ahead time.Duration) {
	last, now := d.lastBegun.Load(), time.Now()
	if last == nil {
		return 0
	}
	return last.clock.Add(now.Sub(last.seen)).Sub(now)
}

// writer is one lane's connection.
type writer struct {
	*DB
	mu      sync.Mutex
	conn    *pgx.Conn
	run     run           // to which it leads
	proven  bool          // this connection has committed
	stamped bool          // and has written a stamp
	heeded  time.Time     // the settings under which it has been seen to wait for a standby
	missing time.Time     // since when the table is gone
	working atomic.Uint32 // its session, during a transaction
	born    uint64        // the count of failures when it connected
}

func (d *DB) Update(ctx context.Context, turn kv.Turn, expect [][]byte, change func(kv.Tx) (kv.Changes, error)) error {
	w := &d.writers[turn.Lane]
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.working.Store(0)
	if w.born != d.failures.Load() {
		w.drop()
	}
	reused := w.conn != nil
	tx, table, err := w.begin(ctx, turn, expect)
	if err != nil && reused && w.conn.IsClosed() && ctx.Err() == nil {
		w.drop()       // it broke while it was idle, and nothing has been written
		d.pool.Reset() // those have likely broken with it, and the pool checks none that was used in the last second
		tx, table, err = w.begin(ctx, turn, expect)
	}
	if err == nil {
		changes, refusal := change(tx)
		if refusal == nil {
			if err = w.commit(ctx, changes, table); errors.Is(err, kv.ErrFull) {
				refusal = err // the session goes on, so that reads need not begin with a write
			}
		}
		if refusal != nil {
			if _, err = w.conn.Exec(ctx, "rollback"); err == nil {
				return refusal
			}
		}
	}
	if err == nil {
		w.proven = true
		return nil
	}
	w.drop()
	d.finder.doubt()
	d.dropIdle()
	return unavailable(err)
}

func (w *writer) drop() {
	if w.conn != nil {
		_ = w.conn.PgConn().Conn().Close()
	}
	w.conn, w.proven, w.stamped, w.heeded = nil, false, false, time.Time{}
}

// begin takes a turn.
func (w *writer) begin(ctx context.Context, turn kv.Turn, expect [][]byte) (tx kv.Tx, table tableState, err error) {
	if w.conn == nil {
		w.born = w.failures.Load()
		if w.conn, w.run, err = w.connectWriter(ctx); err != nil {
			return tx, table, err
		}
	}
	if !w.missing.IsZero() && time.Since(w.missing) > recreateAfter {
		if err := w.prepareTable(ctx, w.conn, false); err != nil {
			return tx, table, err
		}
	}
	w.working.Store(w.conn.PgConn().PID())
	for suspects := []string(nil); ; {
		tx, table, err = w.tryTurn(ctx, turn, expect)
		var remedy func() error
		switch {
		case hasCode(err, lockTimeout):
			remedy = func() (err error) { suspects, err = w.evict(ctx, suspects); return err }
		case errors.Is(err, errUnmarked):
			remedy = func() error { return w.prepareTable(ctx, w.conn, false) }
		case !hasCode(err, undefinedTable):
			w.missing = time.Time{}
		case w.missing.IsZero():
			w.missing = time.Now()
		}
		if remedy == nil {
			return tx, table, err
		}
		if w.conn.PgConn().TxStatus() != 'I' {
			if _, err := w.conn.Exec(ctx, "rollback"); err != nil {
				return tx, table, err
			}
		}
		if err := remedy(); err != nil {
			return tx, table, err
		}
	}
}

func (w *writer) tryTurn(ctx context.Context, turn kv.Turn, expect [][]byte) (_ kv.Tx, table tableState, _ error) {
	var batch pgx.Batch
	switch {
	case turn.All:
		batch.Queue(beginAfresh)
		batch.Queue(takeAll)
	case turn.Lane == kv.Onlooker:
		batch.Queue("begin isolation level repeatable read")
	case len(turn.Claims) > 0:
		batch.Queue(beginAfresh)
		batch.Queue(shareLane, turn.Lane, kv.Lanes+turn.Seat)
		batch.Queue(takeClaims, turn.Claims)
	default:
		batch.Queue(beginAfresh)
		batch.Queue(takeLane, turn.Lane)
	}
	batch.Queue(beginTurn).QueryRow(table.scan)
	var pairs []kv.Pair
	batch.Queue(getRows, expect).Query(func(rows pgx.Rows) (err error) {
		pairs, err = sealedRows(rows, nil)
		return err
	})
	from, err := reader{w.keys, w.conn}, w.conn.SendBatch(ctx, &batch).Close()
	if err == nil {
		w.lastBegun.Store(new(table))
		err = from.open(ctx, pairs)
	}
	return kv.Tx{Reader: from, Expected: valuesOf(expect, pairs), Interrupted: !w.proven, Instance: table.instance, Copy: fmt.Sprint(w.run.Cluster, " ", table.copy)}, table, err
}

// commit returns nil only if the changes, and all before them, are on every disk that counts.
func (w *writer) commit(ctx context.Context, changes kv.Changes, table tableState) error {
	seals, err := w.keys.find(ctx, w.conn, table.key)
	if err != nil {
		return err
	}
	var last note
	for loaded := table.loaded; ; {
		var keys, values, deleted [][]byte
		slices.SortFunc(changes.Writes, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
		for _, pair := range changes.Writes {
			if pair.Value == nil {
				deleted = append(deleted, pair.Key)
			} else {
				keys, values = append(keys, pair.Key), append(values, seals.seal(pair.Key, pair.Value))
			}
		}
		var batch pgx.Batch
		if len(changes.Writes) > 0 {
			batch.Queue(writeRows, keys, values, deleted)
		}
		written := w.conn.PgConn().TxStatus() == 'I'
		if !written {
			w.queueStamp(&batch, len(changes.Writes) > 0, &last)
			batch.Queue("commit").Exec(func(pgconn.CommandTag) error { written = true; return nil })
		}
		queueWait(&batch)
		var now settings
		batch.Queue(checkSettings).QueryRow(now.scan)
		makesUp := w.newsLost.Swap(false)
		if makesUp { // an empty item means that anything may have happened
			changes.News = append(slices.Clip(changes.News), nil)
		}
		if len(changes.News) > 0 {
			batch.Queue(tellNews, w.sealNews(changes.News))
		}
		notes := w.conn.PgConn().CustomData()
		delete(notes, lastWarning)
		err := w.conn.SendBatch(ctx, &batch).Close()
		full := hasCode(err, diskFull) && !written
		if err != nil && (makesUp || len(changes.News) > 0 && !full) {
			w.newsLost.Store(true)
		}
		if hasCode(err, diskFull) && !now.loaded.IsZero() { // only the news has found no room
			err = nil
		}
		switch {
		case full:
			return fmt.Errorf("%w: %w", kv.ErrFull, err)
		case err != nil:
			return err
		case notes[lastWarning] != nil: // which is all that shows of a wait that someone cancelled
			return fmt.Errorf("the commit may not be durable: %s", notes[lastWarning])
		case now.refusal(w.alone) != nil:
			return now.refusal(w.alone)
		case now.outrun && !w.alone:
			refusal := w.lineage.refuse(w.lineage.memory.recall()[w.run.Cluster], w.run, signOfAClient)
			_, _ = w.admit(ctx, w.conn) // which tells the other processes
			return refusal
		case !now.followed && !w.alone:
			return errStandbyGone
		case !w.alone && !w.lineage.covers(w.run, now.clients):
			if _, err := w.admit(ctx, w.conn); err != nil {
				return err
			}
		case !w.alone && !now.loaded.Equal(w.heeded):
			if err := w.seeWaiting(ctx); err != nil {
				return err
			}
			w.heeded = now.loaded
		case now.loaded.Equal(loaded) && w.alone:
			return w.lineage.confirm(ctx, w.run, last)
		case now.loaded.Equal(loaded):
			if err := w.awaitStandby(ctx, now.holder); err != nil {
				return err
			} else if err := w.lineage.awaitSoundStandby(ctx, w.run.Cluster, now.awaited); err != nil {
				return err
			}
			return w.lineage.confirm(ctx, w.run, last)
		}
		// The wait proves nothing. Settings that are new to this session may have been different for a
		// moment, which ends every wait with success. Or a client that is new to this process has ended it.
		// Another commit waits for this one too.
		changes, loaded = kv.Changes{}, now.loaded
	}
}

// settings are what makes a server's commits durable.
type settings struct {
	fsync, standbyNamed bool
	clients             []string // see listClients
	followed            bool     // by any of them now
	outrun              bool     // see clientAhead
	loaded              time.Time
	holder              string // see askHolder
	awaited             int64  // see awaited
}

func (s *settings) scan(row pgx.Row) error {
	return row.Scan(&s.fsync, &s.standbyNamed, &s.clients, &s.followed, &s.outrun, &s.loaded, &s.holder, &s.awaited)
}

// refusal returns what the operator has to change, if anything.
func (s *settings) refusal(alone bool) error {
	switch {
	case !s.fsync:
		return errNoSync
	case !s.standbyNamed && !alone:
		return errNoStandby
	}
	return nil
}

func (d *DB) sealNews(news [][]byte) (items []string) {
	for _, item := range news {
		items = append(items, base64.StdEncoding.EncodeToString(d.keys.own.seal([]byte(channel), item)))
	}
	return items
}
