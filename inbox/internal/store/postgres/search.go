package postgres

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lanternpost/internal/base/kv"
)

const (
	// rivalWait is how long a search that has found a primary waits for the other addresses,
	// unless it knows of a later one.
	rivalWait = 500 * time.Millisecond
	// A cluster's timeline grows with each promotion, and starts the names of the server's log files.
	askRun = "select pg_postmaster_start_time(), system_identifier, left(pg_walfile_name(pg_current_wal_lsn()), 8) from pg_control_system()"
)

var errSuperseded = fmt.Errorf("%w: a standby has been promoted in this server's place, so it lacks what was acknowledged since; "+
	"to use it all the same, restart the inbox", kv.ErrUnavailable)

// host is a host of the URL, with each way in which its sslmode lets it be tried.
type host []*pgconn.FallbackConfig

func hostsOf(config *pgconn.Config) (hosts []host) {
	for _, way := range waysOf(config) {
		if last := len(hosts) - 1; last >= 0 && hosts[last][0].Host == way.Host && hosts[last][0].Port == way.Port {
			hosts[last] = append(hosts[last], way)
		} else {
			hosts = append(hosts, host{way})
		}
	}
	return hosts
}

// answer is what a primary has said at one address.
type answer struct {
	way      *pgconn.FallbackConfig
	address  string
	started  time.Time
	cluster  int64
	timeline string
}

func (a answer) supersedes(other answer) bool {
	return a.cluster == other.cluster && a.timeline > other.timeline
}

func (a answer) sameRun(other answer) bool {
	return a.way.TLSConfig == other.way.TLSConfig && a.way.Port == other.way.Port && a.address == other.address && a.started.Equal(other.started)
}

func (a answer) pin(config *pgx.ConnConfig) {
	keepWays(&config.Config, a.way)
	config.LookupFunc = func(context.Context, string) ([]string, error) { return []string{a.address}, nil }
}

// search tries every address of every host at once. It returns the answers of the primary that was promoted
// last, since an earlier one may have come back, and never those of one that the known primary has replaced.
// Its error is final only if no host can be expected to recover.
func search(ctx context.Context, config *pgx.ConnConfig, known answer) (answers []answer, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 2*config.ConnectTimeout) // for the name, and then the server
	defer cancel()
	var mu sync.Mutex
	found := func(a answer) error {
		if known.supersedes(a) {
			return fmt.Errorf("%s: %w", a.way.Host, errSuperseded)
		}
		mu.Lock()
		defer mu.Unlock()
		if answers = append(answers, a); a.timeline >= known.timeline {
			time.AfterFunc(rivalWait, cancel)
		}
		return nil
	}
	hosts := hostsOf(&config.Config)
	failures := make([]error, len(hosts))
	var tries sync.WaitGroup
	for i, h := range hosts {
		tries.Go(func() { failures[i] = h.try(ctx, config, found) })
	}
	if tries.Wait(); len(answers) == 0 {
		return nil, errors.Join(failures...)
	}
	last := slices.MaxFunc(answers, func(a, b answer) int { return cmp.Compare(a.timeline, b.timeline) })
	return slices.DeleteFunc(answers, func(a answer) bool { return a.timeline != last.timeline }), nil
}

// try asks at all of a host's addresses. They lead to one server, so a wrong setting at one is the host's failure.
func (h host) try(ctx context.Context, config *pgx.ConnConfig, found func(answer) error) (err error) {
	addresses := []string{h[0].Host}
	if network, _ := pgconn.NetworkAddress(h[0].Host, h[0].Port); network != "unix" {
		if addresses, err = config.LookupFunc(ctx, h[0].Host); err != nil {
			return unavailable(err)
		}
	}
	failures := make([]error, len(addresses))
	var tries sync.WaitGroup
	for i, address := range addresses {
		tries.Go(func() { failures[i] = h.tryAt(ctx, config, address, found) })
	}
	tries.Wait()
	if i := slices.IndexFunc(failures, isFinal); i >= 0 {
		return failures[i]
	}
	return errors.Join(failures...)
}

func isFinal(err error) bool { return err != nil && !errors.Is(err, kv.ErrUnavailable) }

// tryAt tries each way in turn. A server need not allow them all, so one that may yet work outweighs the others.
func (h host) tryAt(ctx context.Context, config *pgx.ConnConfig, address string, found func(answer) error) error {
	var wrongTLS, wrongSetting, passing error
	for _, way := range h {
		a := answer{way: way, address: address}
		switch err := a.ask(ctx, config.Copy()); {
		case err == nil:
			return found(a)
		case errors.As(err, new(*tls.CertificateVerificationError)) || strings.Contains(err.Error(), "server refused TLS"):
			wrongTLS = fmt.Errorf("%w: %w", err, errTLS)
		case isFinal(unavailable(err)):
			wrongSetting = cmp.Or(wrongSetting, err)
		default:
			passing = cmp.Or(passing, unavailable(err))
		}
	}
	return cmp.Or(passing, wrongSetting, wrongTLS)
}

func (a *answer) ask(ctx context.Context, config *pgx.ConnConfig) error {
	a.pin(config)
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return conn.QueryRow(ctx, askRun).Scan(&a.started, &a.cluster, &a.timeline)
}
