// Package postgres reads the store that an earlier release kept in PostgreSQL. Its sessions are read-only.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lanternpost/inbox/internal/pause"
)

const (
	// A cluster's timeline grows with each promotion, and starts the names of the server's log files.
	askServer = `select pg_postmaster_start_time(), system_identifier, pg_is_in_recovery(), case when pg_is_in_recovery()
			then upper(lpad(to_hex(greatest(timeline_id, min_recovery_end_timeline)), 8, '0')) else left(pg_walfile_name(pg_current_wal_lsn()), 8) end
		from pg_control_system(), pg_control_checkpoint(), pg_control_recovery()`
	countSessions = `select count(*) from pg_stat_activity where datname = current_database() and backend_type = 'client backend'
		and (usename = current_user and application_name = $1 or query = 'listen lanternpost' or query like 'select pg_sleep(%) -- vouches for%')`

	// The sessions of a process that has just stopped take a moment to end.
	sessionsPause, sessionsPatience = 50 * time.Millisecond, 3 * time.Second
)

// Errors that say what the operator has to do.
var (
	ErrNoStore = errors.New("the database holds no store")
	ErrRunning = errors.New("stop every process of the inbox first")
	ErrUnheard = errors.New("the primary may be on older files")
	ErrBehind  = errors.New("the database lacks what the inbox has saved")
)

// server is a host of the URL.
type server struct {
	name    string
	conn    *pgx.Conn
	failure error // why it has not said the rest

	started  time.Time
	cluster  int64
	timeline string
	standby  bool
}

// DB is a database's primary, and its other hosts. It is not safe for concurrent use.
type DB struct {
	primary     *server
	hosts       []*server
	application string
	keys        keyring // nil if the rows are not sealed
	leftOut     map[string]bool
}

// Open connects to every host of a URL, and reads from the primary that was promoted last. A sealed store needs its key.
func Open(ctx context.Context, url string, key [32]byte) (_ *DB, err error) {
	configs, application, err := parseURL(url)
	if err != nil {
		return nil, err
	}
	d := &DB{application: application, leftOut: map[string]bool{}}
	var failures []error
	for _, config := range configs {
		s := &server{name: nameOf(waysOf(config)[0])}
		if s.conn, s.failure = pgx.ConnectConfig(ctx, config); s.failure == nil {
			s.failure = s.conn.QueryRow(ctx, askServer).Scan(&s.started, &s.cluster, &s.standby, &s.timeline)
		}
		if s.failure == nil && !s.standby && (d.primary == nil || s.cluster == d.primary.cluster && s.timeline > d.primary.timeline) {
			d.primary = s
		}
		d.hosts, failures = append(d.hosts, s), append(failures, s.failure)
	}
	if d.primary == nil {
		err = errors.Join(errors.New("no host of the URL answers as a primary"), errors.Join(failures...))
	} else if has, unread := d.primary.hasTable(ctx, "lanternpost_data"); !has {
		err = cmp.Or(unread, ErrNoStore)
	} else {
		d.keys, err = readKeys(ctx, d.primary.conn, key)
	}
	if err != nil {
		d.Close(ctx)
		return nil, err
	}
	return d, nil
}

func (s *server) hasTable(ctx context.Context, name string) (has bool, _ error) {
	err := s.conn.QueryRow(ctx, "select to_regclass($1) is not null", name).Scan(&has)
	return has, err
}

// isAmong reports whether a list names the host, with or without its port.
func (s *server) isAmong(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return strings.EqualFold(name, s.name) || strings.EqualFold(name, s.name[:strings.LastIndex(s.name, ":")])
	})
}

// CheckStopped returns ErrRunning while an inbox has a session in the database.
func (d *DB) CheckStopped(ctx context.Context) error {
	for began := time.Now(); ; {
		var sessions int
		if err := d.primary.conn.QueryRow(ctx, countSessions, d.application).Scan(&sessions); err != nil || sessions == 0 {
			return err
		} else if time.Since(began) > sessionsPatience || !pause.For(ctx, sessionsPause) {
			return fmt.Errorf("%w, and any other program that uses its role: the database has %d such sessions", ErrRunning, sessions)
		}
	}
}

// Close ends the sessions.
func (d *DB) Close(ctx context.Context) {
	for _, s := range d.hosts {
		if s.conn != nil {
			_ = s.conn.Close(ctx) // nothing was written
		}
	}
}
