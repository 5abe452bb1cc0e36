// Package postgres keeps an inbox in PostgreSQL, where several processes can share it.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"lanternpost/internal/base/kv"
)

const schema = `
select pg_advisory_xact_lock(hashtext('lanternpost'));
create table if not exists lanternpost_data (key bytea primary key, value bytea not null);
create table if not exists lanternpost_turn (single bool primary key default true check (single), turn bigint not null);
insert into lanternpost_turn (turn) values (0) on conflict do nothing`

// takeTurn is the writers' lock. It is also a write, so every commit waits for
// the synchronous standby to hold everything before it. That matters for a
// transaction that only reads: after a cancelled wait or a restart, a primary
// shows rows that no standby has yet.
const takeTurn = `
begin isolation level read committed;
set local synchronous_commit = on;
set local client_min_messages = warning;
set local idle_in_transaction_session_timeout = '3s'; -- a paused process must not keep the lock
update lanternpost_turn set turn = turn + 1 where single`

const (
	channel        = "lanternpost"
	connectTimeout = 5 * time.Second
	diskFull       = "53100"
	// lastWarning is a key of a connection's custom data.
	lastWarning = "warning"
)

// misconfigured are the SQLSTATE classes of a wrong password, database, schema and privilege.
var misconfigured = []string{"28", "3D", "3F", "42"}

var errNoSync = errors.New("the server runs with fsync off, so a power cut would lose acknowledged messages")

type database struct {
	reader
	pool   *pgxpool.Pool
	failed chan struct{} // tells Listen that its connection may be dead too
}

// Open connects, and creates the tables if need be. url may name several hosts,
// of which the primary is used.
func Open(ctx context.Context, url string) (kv.DB, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.ConnConfig.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	if config.ConnConfig.ConnectTimeout == 0 {
		config.ConnConfig.ConnectTimeout = connectTimeout
	}
	// A plan made while the table was small scans all of it, long after it has grown.
	config.ConnConfig.RuntimeParams["enable_seqscan"] = "off"
	config.ConnConfig.RuntimeParams["jit"] = "off"
	config.ConnConfig.OnNotice = func(conn *pgconn.PgConn, notice *pgconn.Notice) {
		if notice.SeverityUnlocalized == "WARNING" {
			conn.CustomData()[lastWarning] = notice.Message
		}
	}
	config.AfterConnect = requireSync
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(2+len(config.ConnConfig.Fallbacks))*config.ConnConfig.ConnectTimeout)
	defer cancel()
	if _, err := pool.Exec(ctx, schema); err != nil {
		pool.Close()
		return nil, fmt.Errorf("opening the PostgreSQL store: %w", unavailable(err))
	}
	return &database{reader{pool}, pool, make(chan struct{}, 1)}, nil
}

func requireSync(ctx context.Context, conn *pgx.Conn) error {
	var syncs bool
	if err := conn.QueryRow(ctx, "select current_setting('fsync')::bool").Scan(&syncs); err != nil || syncs {
		return err
	}
	return errNoSync
}

// Update gives up every connection after a failure. A machine that vanishes
// closes none of them, and each would otherwise cost a timeout of its own.
func (d *database) Update(ctx context.Context, expect [][]byte, change func(kv.Tx) error) error {
	err := d.update(ctx, expect, change)
	if err != nil {
		d.pool.Reset()
		select {
		case d.failed <- struct{}{}:
		default:
		}
	}
	return err
}

func (d *database) update(ctx context.Context, expect [][]byte, change func(kv.Tx) error) error {
	conn, err := d.pool.Acquire(ctx)
	if err != nil {
		return unavailable(err)
	}
	defer conn.Release() // which closes a connection that is still in a transaction
	tx := &transaction{conn: conn, known: map[string][]byte{}, dirty: map[string]bool{}}
	if err := tx.begin(ctx, expect); err != nil {
		return classify(err)
	}
	if err := change(tx); err != nil {
		if !conn.Conn().IsClosed() && !errors.As(err, new(*pgconn.PgError)) {
			return err // the caller's own
		}
		return classify(err)
	}
	if err := tx.flush(ctx); err != nil {
		return classify(err)
	}
	if err := commit(ctx, conn.Conn()); err != nil {
		return unavailable(err)
	}
	return nil
}

// commit tells apart the two failures that PostgreSQL reports as success: a transaction
// that it rolled back instead, and a wait for the standby that someone cancelled.
func commit(ctx context.Context, conn *pgx.Conn) error {
	notes := conn.PgConn().CustomData()
	delete(notes, lastWarning)
	tag, err := conn.Exec(ctx, "commit")
	switch {
	case err != nil:
		return err
	case tag.String() != "COMMIT":
		return pgx.ErrTxCommitRollback
	case notes[lastWarning] != nil:
		return fmt.Errorf("the commit may not be durable: %s", notes[lastWarning])
	}
	return nil
}

func classify(err error) error {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == diskFull {
		return fmt.Errorf("%w: %w", kv.ErrFull, err)
	}
	return unavailable(err)
}

// unavailable marks a failure as one that may pass, unless only the operator can cure it.
func unavailable(err error) error {
	failure, answered := errors.AsType[*pgconn.PgError](err)
	if errors.Is(err, errNoSync) || answered && slices.ContainsFunc(misconfigured, func(class string) bool { return strings.HasPrefix(failure.Code, class) }) {
		return err
	}
	return fmt.Errorf("%w: %w", kv.ErrUnavailable, err)
}

func (d *database) Listen(ctx context.Context, heard func(string)) {
	for ctx.Err() == nil {
		attempt, stop := context.WithCancel(ctx)
		var listening sync.WaitGroup
		listening.Go(func() {
			defer stop()
			d.listen(attempt, heard)
		})
		select {
		case <-d.failed:
		case <-attempt.Done():
		}
		stop()
		listening.Wait()
		select {
		case <-time.After(500 * time.Millisecond):
		case <-ctx.Done():
		}
	}
}

// listen returns when its connection fails. Update reports such failures.
func (d *database) listen(ctx context.Context, heard func(string)) {
	conn, err := pgx.ConnectConfig(ctx, d.pool.Config().ConnConfig)
	if err != nil {
		return
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, "listen "+channel)
	for notice := new(pgconn.Notification); err == nil; notice, err = conn.WaitForNotification(ctx) {
		heard(notice.Payload)
	}
}

func (*database) Free() (int64, error) { return math.MaxInt64, nil }

// Reclaim is left to autovacuum.
func (*database) Reclaim(context.Context) error { return nil }

func (d *database) Close() error {
	d.pool.Close()
	return nil
}

type reader struct {
	from interface {
		Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
	}
}

func (r reader) pairs(ctx context.Context, sql string, args ...any) ([]kv.Pair, error) {
	rows, err := r.from.Query(ctx, sql, args...)
	if err != nil {
		return nil, err
	}
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (pair kv.Pair, err error) {
		err = row.Scan(&pair.Key, &pair.Value)
		return pair, err
	})
}

func (r reader) Get(ctx context.Context, key []byte) ([]byte, error) {
	pairs, err := r.pairs(ctx, "select key, value from lanternpost_data where key = $1", key)
	if len(pairs) == 0 {
		return nil, err
	}
	return pairs[0].Value, nil
}

func (r reader) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	return r.pairs(ctx, `
		select key, value from (
			select key, value, sum(length(value)) over (order by key) - length(value) as before
			from lanternpost_data where key >= $1 and key < $2 order by key limit $3
		) page where before < $4 order by key`, from, to, limit, kv.ScanBytes)
}
