// Package postgres keeps an inbox in PostgreSQL, where several processes can share it.
// The server sees keys and sizes, and every value only sealed.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"lanternpost/internal/base/kv"
)

const (
	channel        = "lanternpost"
	connectTimeout = 5 * time.Second
	// readTimeout bounds a read outside any transaction, and stepTimeout a step of work in the background.
	readTimeout, stepTimeout = 15 * time.Second, time.Minute
	// recreateAfter is how long the table must be missing before a running inbox makes
	// a new one, which would be in the way of a dump that is being loaded.
	recreateAfter = 3 * time.Second
	// lastWarning is a key of a connection's custom data.
	lastWarning = "warning"

	vacuum = "vacuum (skip_locked, truncate off) lanternpost_data"
)

// SQLSTATE codes.
const (
	diskFull       = "53100"
	lockTimeout    = "55P03"
	undefinedTable = "42P01"
)

// misconfigured are the SQLSTATE classes of a wrong password, database, schema and privilege.
// They include a missing table, but that is made again.
var misconfigured = []string{"28", "3D", "3F", "42"}

var errTLS = errors.New("give the server a certificate and the URL its sslrootcert, or name another sslmode there")

// judged are the errors that say themselves whether they may pass.
var judged = []error{kv.ErrUnavailable, errSeal, ErrUnsealed, errNoSync, errNoStandby, errLeftOut, errTLS}

// sessionSettings hold for every connection, whatever the server's or the role's are.
var sessionSettings = map[string]string{
	"synchronous_commit":  "off", // but see awaitDisks
	"client_min_messages": "warning",
	// A standby refuses to be asked at the level serializable, and the statements have backslashes.
	"default_transaction_isolation": "read committed", "standard_conforming_strings": "on",
	// Every statement finds its rows by the index. A plan made while the table was small would
	// scan all of it, long after it has grown.
	"enable_seqscan": "off", "enable_bitmapscan": "off", "jit": "off", "plan_cache_mode": "force_generic_plan",
	// A process that has stopped reading its news must not make the server keep all of it.
	"tcp_user_timeout": "10s",
	// Nor must one that has vanished in mid-transaction keep deleted rows from the vacuum.
	"idle_in_transaction_session_timeout": "1min",
}

// DB is a kv.DB that several processes can share.
type DB struct {
	keys     *keyring
	finder   *finder
	lineage  lineage
	pool     *pgxpool.Pool
	failures atomic.Uint64
	newsLost atomic.Bool  // a commit may have taken effect, and told nobody, so the next in any lane must
	movable  atomic.Int64 // rows, before Reuse frees their space
	alone    bool         // no standby is required
	writers  [kv.Onlooker + 1]writer

	refuseEmpty func() error // see GuardEmptiness
	lastBegun   atomic.Pointer[tableState]
}

// Open is New and then Prepare.
func Open(ctx context.Context, url string, key [32]byte) (*DB, error) {
	d, err := New(url, key)
	if err != nil {
		return nil, err
	} else if err := d.Prepare(ctx); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// New does not connect yet. url may name several hosts, of which the primary is used.
// Without key, nothing that is stored can be read.
func New(url string, key [32]byte) (*DB, error) {
	config, alone, err := parseURL(url)
	if err != nil {
		return nil, err
	}
	config.ConnConfig.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	if config.ConnConfig.ConnectTimeout == 0 {
		config.ConnConfig.ConnectTimeout = connectTimeout
	}
	maps.Copy(config.ConnConfig.RuntimeParams, sessionSettings)
	config.ConnConfig.DefaultQueryExecMode = pgx.QueryExecModeCacheStatement // in which rows come in binary
	config.ConnConfig.OnNotice = func(conn *pgconn.PgConn, notice *pgconn.Notice) {
		if notice.SeverityUnlocalized == "WARNING" {
			conn.CustomData()[lastWarning] = notice.Message
		}
	}
	d := &DB{keys: newKeyring(key), alone: alone}
	d.lineage.alone = alone
	d.finder = newFinder(config.ConnConfig.Copy(), d.dropIdle)
	config.PingTimeout = connectTimeout
	config.BeforeConnect = func(ctx context.Context, config *pgx.ConnConfig) error {
		_, err := d.finder.pin(ctx, config)
		return err
	}
	d.lineage.finder, d.lineage.holders = d.finder, holdersOf(d.finder.config)
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		_, err := d.admit(ctx, conn)
		return err
	}
	for i := range d.writers {
		d.writers[i].DB = d
	}
	d.pool, err = pgxpool.NewWithConfig(d.finder.ctx, config)
	return d, err
}

// connectWriter refuses a server on which no commit could count, before anything is written.
func (d *DB) connectWriter(ctx context.Context) (_ *pgx.Conn, to run, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 4*d.finder.config.ConnectTimeout) // a search takes up to two
	defer cancel()
	conn, err := d.finder.connect(ctx, func(config *pgx.ConnConfig) { config.RuntimeParams["lock_timeout"] = turnPatience })
	if err != nil {
		return nil, to, err
	}
	var now settings
	if err = now.scan(conn.QueryRow(ctx, checkSettings)); err == nil {
		err = now.refusal(d.alone)
	}
	if err == nil {
		to, err = d.admit(ctx, conn)
	}
	if err != nil {
		conn.Close(ctx)
		return nil, to, err
	}
	return conn, to, nil
}

// admit vets a new connection.
func (d *DB) admit(ctx context.Context, conn *pgx.Conn) (run, error) {
	return d.lineage.admit(ctx, conn)
}

// dropIdle gives up every connection that is not in use. A machine that vanishes
// closes none of them, and each would otherwise cost a timeout of its own.
func (d *DB) dropIdle() {
	d.failures.Add(1)
	d.pool.Reset()
}

func (*DB) Shared() bool { return true }

func hasCode(err error, code string) bool {
	failure, answered := errors.AsType[*pgconn.PgError](err)
	return answered && failure.Code == code
}

// unavailable marks a failure as one that may pass, unless only the operator can cure it.
func unavailable(err error) error {
	failure, answered := errors.AsType[*pgconn.PgError](err)
	if slices.ContainsFunc(judged, func(kind error) bool { return errors.Is(err, kind) }) ||
		answered && failure.Code != undefinedTable && slices.ContainsFunc(misconfigured, func(class string) bool { return strings.HasPrefix(failure.Code, class) }) {
		return err
	}
	return fmt.Errorf("%w: %w", kv.ErrUnavailable, err)
}

func (*DB) Free() (int64, error) { return math.MaxInt64, nil }

// Reclaim frees the rows' space without waiting for autovacuum, which a few deletions never start.
// The processes together do that once a minute at most.
func (d *DB) Reclaim(ctx context.Context) error {
	var recent bool
	asking, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	const lately = "select coalesce(pg_stat_get_last_vacuum_time('lanternpost_data'::regclass) > now() - interval '1 minute', false)"
	if err := d.pool.QueryRow(asking, lately).Scan(&recent); err != nil {
		return err
	} else if recent {
		return kv.ErrNotNow
	}
	_, err := d.pool.Exec(ctx, vacuum)
	return err
}

// Reuse hears that some rows have been moved. It frees their space each time that a twentieth of all have,
// so that an upgrade does not need room for them twice.
func (d *DB) Reuse(ctx context.Context, moved int) error {
	if d.movable.Add(-int64(moved)) > 0 {
		return nil
	}
	defer d.finder.watch(ctx)()
	var rows int64
	_, err := d.pool.Exec(ctx, vacuum)
	if err == nil {
		err = d.pool.QueryRow(ctx, "select reltuples::bigint from pg_class where oid = 'lanternpost_data'::regclass").Scan(&rows)
	}
	if err != nil {
		return unavailable(err)
	}
	d.movable.Store(rows / 20)
	return nil
}

func (d *DB) Close() error {
	for i := range d.writers {
		w := &d.writers[i]
		w.mu.Lock()
		w.drop()
		w.mu.Unlock()
	}
	d.finder.stop()
	d.pool.Close()
	for _, h := range d.lineage.holders {
		h.close()
	}
	d.lineage.memory.saver.Wait()
	return nil
}
