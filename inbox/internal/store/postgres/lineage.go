package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/singleflight"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/base/kv"
)

// PostgreSQL lets a standby connect to a primary that has come back on older files. The standby then reports
// its old place in the log, which ends every commit's wait, although it can replay nothing of the new history.
const (
	// listClients names each client of the log by its session. One that has come and gone shows in its slot, which has moved.
	listClients = `array(select pid::text from pg_stat_get_wal_senders() union all
		select concat(slot_name, ' ', restart_lsn) from pg_get_replication_slots() where slot_type = 'physical' and not active)`
	// clientAhead tells whether a client of the log has reported a place that the server has not reached.
	// Any role sees that of a client with a slot.
	clientAhead = `exists (select from (select restart_lsn from pg_get_replication_slots() where slot_type = 'physical'
		union all select flush_lsn from pg_stat_get_wal_senders()) clients (held) where held > pg_current_wal_insert_lsn())`

	// askProgress returns a progress. A transaction's age is counted from the next ID, and takes none.
	askProgress = `select run.*, (pg_current_wal_insert_lsn() - '0/0')::bigint, (pg_current_wal_flush_lsn() - '0/0')::bigint,
			ended::text::bigint + age(ended::xid), ` + listClients + `, ` + clientAhead + `, pg_last_wal_receive_lsn() is not null,
			extract(epoch from clock_timestamp())::bigint
		from (` + askRun + `) run, pg_snapshot_xmax(pg_current_snapshot()) ended`

	// A connection waits for standbyPatience before it says what is awaited. That is longer than a standby takes to
	// connect again, and shorter than a commit may take.
	standbyPause, standbyPatience = 250 * time.Millisecond, 6 * time.Second
)

var (
	errOldDisk = fmt.Errorf("%w: the primary has come back on older files, and lacks what was acknowledged since", kv.ErrUnavailable)
	errAwaited = fmt.Errorf("%w: the primary must first be compared with every standby", kv.ErrUnavailable)
)

func oldDisk(sign string) error {
	return fmt.Errorf(`%w (%s): keep any standbys running, keep the disk of any former primary, which may have the only copy, and follow "A primary on an old disk" in docs/database.md; `+
		"or, to lose that for good, copy any standbys anew and run `lanternpost inbox accept-restore`", errOldDisk, sign)
}

// run is a primary from one start or promotion until it stops.
type run struct {
	Cluster  int64
	Timeline string
	Started  int64
}

// progress is how far a primary is.
type progress struct {
	run
	written, flushed int64    // places in the log
	next             int64    // transaction ID
	clients          []string // see listClients
	outrun           bool     // see clientAhead
	promoted         bool     // since its start
	now              int64    // its clock, in Unix seconds
}

func progressOf(ctx context.Context, conn *pgx.Conn) (p progress, _ error) {
	var started time.Time
	err := conn.QueryRow(ctx, askProgress).Scan(&started, &p.Cluster, &p.Timeline, &p.written, &p.flushed, &p.next, &p.clients, &p.outrun, &p.promoted, &p.now)
	p.Started = started.UnixMicro()
	return p, err
}

// lineage keeps a process from a primary that is behind its own history. A run is used only once it has been compared
// with every standby, and a commit counts only if this process has compared it again since each client of its log connected.
type lineage struct {
	finder      *finder
	holders     []*holder
	alone       bool   // no standby is required, so only the folders are asked
	process     string // its name in the roll, unless it is only a command
	memory      memory
	comparisons singleflight.Group

	mu       sync.Mutex
	covered  progress // as the last comparison that succeeded began
	listener func(error)
	doubted  []string
	reported string // since then
}

// ReportTo has a listener hear of each new Hindrance that a call meets, and of a failure to Remember.
func (d *DB) ReportTo(listener func(error)) {
	d.lineage.mu.Lock()
	defer d.lineage.mu.Unlock()
	d.lineage.listener = listener
}

func (l *lineage) report(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.listener != nil && err.Error() != l.reported {
		l.reported = err.Error()
		l.listener(err)
	}
}

func (l *lineage) covers(r run, clients []string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return r == l.covered.run && l.covered.hasAll(clients)
}

func (p progress) hasAll(clients []string) bool {
	return !slices.ContainsFunc(clients, func(client string) bool { return !slices.Contains(p.clients, client) })
}

// compareAgain makes every client of the log count as new.
func (l *lineage) compareAgain() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.covered.clients = nil
}

// confirm notes a commit that is about to be acknowledged, unless its primary has been refused meanwhile.
func (l *lineage) confirm(ctx context.Context, r run, commit note) error {
	known := l.memory.recall()[r.Cluster]
	if err := known.refusal(r); err != nil {
		return err
	}
	l.memory.add(r.Cluster, knowledge{Accepted: known.Accepted, Confirmed: commit})
	if err := l.memory.last.keep(ctx, entry{r.Cluster, known.Accepted, commit}); ctx.Err() != nil {
		return err
	} else if err != nil {
		l.report(fmt.Errorf("what is known of the primary may not outlast a crash: %w", err))
	}
	return nil
}

// refuse gives up a primary until the operator accepts it, since the sign that it is behind may pass.
func (l *lineage) refuse(known knowledge, r run, sign string) error {
	l.memory.add(r.Cluster, knowledge{Accepted: known.Accepted, Refused: r.Timeline, Sign: sign})
	l.finder.moved()
	return errors.Join(oldDisk(sign), l.memory.save())
}

const signOfAClient = "a standby or its slot reports a later place in the log"

// vet refuses a primary that is behind what was known before its progress was asked.
func (l *lineage) vet(ctx context.Context, conn *pgx.Conn, known knowledge, now progress) error {
	switch {
	case known.refusal(now.run) != nil:
		return known.refusal(now.run)
	case now.next < known.Reached:
		return l.refuse(known, now.run, "a standby was further on")
	case now.outrun:
		return l.refuse(known, now.run, signOfAClient)
	}
	if held, err := known.Confirmed.heldBy(ctx, conn, now.run); err != nil || held {
		return err
	}
	return l.refuse(known, now.run, "it lacks a commit that this inbox has had confirmed")
}

// enter tells whether a connection may serve with no further comparison. If so, a refusal or an accepted restore will end it.
func (l *lineage) enter(ctx context.Context, conn *pgx.Conn) (_ run, entered bool, _ error) {
	clusters := l.memory.recall()
	now, err := progressOf(ctx, conn)
	if err != nil {
		return run{}, false, err
	}
	known := clusters[now.Cluster]
	if err := l.vet(ctx, conn, known, now); err != nil && !errors.Is(err, errOldDisk) {
		return run{}, false, err
	} else if err != nil || !l.covers(now.run, now.clients) {
		return run{}, false, nil
	} else if _, err := conn.Exec(ctx, enlist); err != nil {
		return run{}, false, err
	}
	stored, err := readRecord(ctx, conn)
	return now.run, !stored.refuses(known, now.run) && stored.Accepted <= known.Accepted, err
}

// admit returns the run to which a connection leads, if that may be used.
func (l *lineage) admit(ctx context.Context, conn *pgx.Conn) (_ run, err error) {
	defer func() {
		if IsHindrance(err) {
			l.report(err)
		}
	}()
	var awaited error
	for began, rest := time.Now(), time.Duration(0); ; rest = standbyPause {
		if to, entered, err := l.enter(ctx, conn); err != nil {
			return run{}, errors.Join(awaited, err)
		} else if entered {
			return to, nil
		} else if awaited != nil && time.Since(began) > standbyPatience {
			return run{}, awaited
		}
		pause.For(ctx, rest)
		// Like a search, a comparison is apart from any caller's deadline. It also learns whether a refusal has been lifted.
		patient := awaited != nil
		select {
		case result := <-l.comparisons.DoChan("", func() (any, error) { return nil, l.compare(l.finder.ctx, terms{patient: patient}) }):
			if awaited = result.Err; awaited != nil && !errors.Is(awaited, errAwaited) {
				return run{}, result.Err
			}
		case <-ctx.Done():
			return run{}, errors.Join(awaited, fmt.Errorf("comparing the primary with its standbys: %w", context.Cause(ctx)))
		}
	}
}
