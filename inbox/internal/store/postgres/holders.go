package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/singleflight"

	"lanternpost/inbox/internal/pause"
)

// A standby that is of another history, or has turned fsync off, ends a commit's wait like any other, and the primary
// shows neither. So a commit counts only once a sound standby has itself said that it holds it.

const (
	askHolding = `select system_identifier, current_setting('fsync')::bool,
		case when pg_is_in_recovery() then (greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint else 0 end
		from pg_control_system()`
	// holderPatience is how long a host that answers is asked again.
	holderPatience = time.Second
)

var (
	errUnsynced = errors.New("runs with fsync off")
	errBehind   = errors.New("lacks the commit")
)

// holding is what a host says of its log.
type holding struct {
	cluster, place int64
	syncs          bool
}

// holder is a host of the URL, with one connection that all lanes share.
type holder struct {
	name   string
	config *pgx.ConnConfig
	looks  singleflight.Group

	mu   sync.Mutex
	conn *pgx.Conn
}

func holdersOf(config *pgx.ConnConfig) (holders []*holder) {
	for _, h := range hostsOf(&config.Config) {
		holders = append(holders, &holder{name: nameOf(h[0]), config: h.alone(config)})
	}
	return holders
}

func (h *holder) look(ctx context.Context) (now holding, err error) {
	ctx, cancel := context.WithTimeout(ctx, h.config.ConnectTimeout)
	defer cancel()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.conn == nil || h.conn.IsClosed() {
		if h.conn, err = pgx.ConnectConfig(ctx, h.config); err != nil {
			pause.For(ctx, standbyPause) // or each commit would dial a host that is down
			return now, err
		}
	}
	err = h.conn.QueryRow(ctx, askHolding).Scan(&now.cluster, &now.syncs, &now.place)
	return now, err
}

func (h *holder) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.conn != nil {
		_ = h.conn.PgConn().Conn().Close()
	}
}

// lack returns why a host does not count as having a place in a cluster's log, if it does not.
// A look is apart from any caller, since one that is given up would cost the connection.
func (l *lineage) lack(ctx context.Context, h *holder, cluster, place int64) error {
	select {
	case result := <-h.looks.DoChan("", func() (any, error) { return h.look(l.finder.ctx) }):
		switch now := result.Val.(holding); {
		case result.Err != nil:
			return noAnswer(result.Err)
		case now.cluster != cluster:
			return errStranger
		case !now.syncs:
			return errUnsynced
		case now.place < place:
			return errBehind
		}
		return nil
	case <-ctx.Done():
		return noAnswer(context.Cause(ctx))
	}
}

// awaitHolder is lack, with some patience. The first look may have begun before the commit.
func (l *lineage) awaitHolder(ctx context.Context, h *holder, cluster, place int64) error {
	err := l.lack(ctx, h, cluster, place)
	for began, rest := time.Now(), time.Duration(0); err != nil; rest += slotPause {
		if ctx.Err() != nil || time.Since(began) > holderPatience || !pause.For(ctx, rest) {
			return fmt.Errorf("%s %w", h.name, err)
		}
		err = l.lack(ctx, h, cluster, place)
	}
	return nil
}

// awaitSoundStandby returns once a standby that is not in doubt has synced the log up to a place.
func (l *lineage) awaitSoundStandby(ctx context.Context, cluster, place int64) error {
	ctx, cancel := context.WithTimeout(ctx, standbyPatience)
	defer cancel()
	primary, doubted := nameOf(l.finder.chosen.Load().way), l.inDoubt()
	answers, asked := make(chan error, len(l.holders)), 0
	var reasons []string
	for _, h := range l.holders {
		if slices.Contains(doubted, h.name) {
			reasons = append(reasons, h.name+" has not been seen to replay the primary's log")
		} else if h.name != primary {
			asked++
			go func() { answers <- l.awaitHolder(ctx, h, cluster, place) }()
		}
	}
	for range asked {
		err := <-answers
		if err == nil {
			return nil
		}
		reasons = append(reasons, err.Error())
	}
	l.compareAgain() // one may have begun to replay
	slices.Sort(reasons)
	return fmt.Errorf("%w: no sound standby is known to have the commit: %s; start another standby, or mend one of those", errAwaited, strings.Join(reasons, ", and "))
}
