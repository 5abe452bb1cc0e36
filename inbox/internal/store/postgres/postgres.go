// Package postgres keeps an inbox in PostgreSQL, where several processes can share it.
package postgres

import (
	"context"
	"crypto/rand"
	"crypto/tls"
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
create table if not exists lanternpost_turn (single bool primary key default true check (single), turn bigint not null)`

// takeTurn is the writers' lock. It is also a write, so every commit waits for
// the synchronous standby to hold everything before it. That matters for a
// transaction that only reads: after a cancelled wait or a restart, a primary
// shows rows that no standby has yet.
//
// The row with the key 0 is never changed, so its xmin changes only when the table is
// loaded from a dump.
const takeTurn = `
begin isolation level read committed;
set local synchronous_commit = on;
set local client_min_messages = warning;
set local idle_in_transaction_session_timeout = '3s'; -- a paused process must not keep the lock
insert into lanternpost_turn (turn) values (0) on conflict (single) do update set turn = lanternpost_turn.turn + 1;
insert into lanternpost_data values ('\x00', '') on conflict (key) do nothing;
select xmin, current_setting('synchronous_standby_names') from lanternpost_data where key = '\x00'`

const (
	channel        = "lanternpost"
	connectTimeout = 5 * time.Second
	// recreateAfter is how long the tables must be missing before a running inbox makes
	// new ones, which would be in the way of a dump that is being loaded.
	recreateAfter  = 3 * time.Second
	diskFull       = "53100"
	undefinedTable = "42P01"
	// lastWarning is a key of a connection's custom data.
	lastWarning = "warning"
)

// misconfigured are the SQLSTATE classes of a wrong password, database, schema and privilege.
var misconfigured = []string{"28", "3D", "3F", "42"}

var (
	errNoSync    = errors.New("the server runs with fsync off, so a power cut would lose acknowledged messages")
	errNoStandby = errors.New("the server has no synchronous standby, so the loss of its disk would lose acknowledged messages: " +
		"set synchronous_standby_names on it, or accept that by adding standby=none to the URL")
)

type database struct {
	reader
	pool   *pgxpool.Pool
	failed chan struct{} // tells Listen that its connection may be dead too
	origin string
	alone  bool // no standby is required

	// While one connection lives and the mark is the same, nothing was restored.
	writing sync.Mutex
	writer  *pgx.Conn
	mark    string
	missing time.Time // since when the tables are gone
}

// Open connects, and creates the tables if need be. url may name several hosts,
// of which the primary is used.
func Open(ctx context.Context, url string) (kv.DB, error) {
	config, alone, err := parseURL(url)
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
	return &database{reader: reader{pool}, pool: pool, failed: make(chan struct{}, 1), origin: rand.Text()[:8] + " ", alone: alone}, nil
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
	d.writing.Lock()
	defer d.writing.Unlock()
	err := d.update(ctx, expect, change)
	if err != nil {
		d.dropWriter()
		d.pool.Reset()
		select {
		case d.failed <- struct{}{}:
		default:
		}
	}
	return err
}

func (d *database) dropWriter() {
	if d.writer != nil {
		_ = d.writer.PgConn().Conn().Close()
	}
	d.writer, d.mark = nil, ""
}

// begin takes the writers' turn.
func (d *database) begin(ctx context.Context) (*transaction, error) {
	if d.writer == nil {
		conn, err := d.pool.Acquire(ctx)
		if err != nil {
			return nil, err
		}
		d.writer = conn.Hijack()
	}
	if !d.missing.IsZero() && time.Since(d.missing) > recreateAfter {
		if _, err := d.writer.Exec(ctx, schema); err != nil {
			return nil, err
		}
	}
	results, err := d.writer.PgConn().Exec(ctx, takeTurn).ReadAll()
	if !hasCode(err, undefinedTable) {
		d.missing = time.Time{}
	} else if d.missing.IsZero() {
		d.missing = time.Now()
	}
	if err != nil {
		return nil, err
	}
	rows := results[len(results)-1].Rows
	if len(rows) != 1 {
		return nil, errors.New("the table is being emptied")
	}
	mark, standbys := string(rows[0][0]), rows[0][1]
	if len(standbys) == 0 && !d.alone {
		return nil, errNoStandby
	}
	tx := &transaction{conn: d.writer, origin: d.origin, interrupted: mark != d.mark, known: map[string][]byte{}, dirty: map[string]bool{}}
	d.mark = mark
	return tx, nil
}

func (d *database) update(ctx context.Context, expect [][]byte, change func(kv.Tx) error) error {
	tx, err := d.begin(ctx)
	if err == nil {
		err = tx.prefetch(ctx, expect)
	}
	if err != nil {
		return classify(err)
	}
	if err := change(tx); err != nil {
		if !d.writer.IsClosed() && !errors.As(err, new(*pgconn.PgError)) {
			return err // the caller's own
		}
		return classify(err)
	}
	if err := tx.flush(ctx); err != nil {
		return classify(err)
	}
	if err := commit(ctx, d.writer); err != nil {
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

func hasCode(err error, code string) bool {
	failure, answered := errors.AsType[*pgconn.PgError](err)
	return answered && failure.Code == code
}

func classify(err error) error {
	if hasCode(err, diskFull) {
		return fmt.Errorf("%w: %w", kv.ErrFull, err)
	}
	return unavailable(err)
}

// unavailable marks a failure as one that may pass, unless only the operator can cure it.
func unavailable(err error) error {
	failure, answered := errors.AsType[*pgconn.PgError](err)
	unverified := errors.As(err, new(*tls.CertificateVerificationError)) || strings.Contains(err.Error(), "server refused TLS")
	if unverified {
		return fmt.Errorf("%w; give the server a certificate and the URL its sslrootcert, or name another sslmode there", err)
	}
	if errors.Is(err, errNoSync) || errors.Is(err, errNoStandby) || answered && slices.ContainsFunc(misconfigured, func(class string) bool { return strings.HasPrefix(failure.Code, class) }) {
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
		if !strings.HasPrefix(notice.Payload, d.origin) {
			_, topic, _ := strings.Cut(notice.Payload, " ")
			heard(topic)
		}
	}
}

func (*database) Free() (int64, error) { return math.MaxInt64, nil }

// Reclaim frees the rows' space without waiting for autovacuum, which a few deletions never start.
func (d *database) Reclaim(ctx context.Context) error {
	_, err := d.pool.Exec(ctx, "vacuum (skip_locked, truncate off) lanternpost_data")
	return err
}

func (d *database) Close() error {
	d.writing.Lock()
	defer d.writing.Unlock()
	d.dropWriter()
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
