package postgres

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/pause"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/singleflight"
)

// watchInterval is how often a call that has no deadline checks that its server is still the primary.
const watchInterval = 10 * time.Second

// finder keeps all of a process's connections to a database on one server, its primary. It searches
// apart from any caller's deadline, so that silent addresses cannot use that up.
type finder struct {
	config *pgx.ConnConfig
	moved  func() // hears that every earlier connection has been closed
	ctx    context.Context
	stop   context.CancelFunc

	searches singleflight.Group
	doubts   atomic.Uint64
	settled  atomic.Uint64 // the count of doubts as the last search that succeeded began
	chosen   atomic.Pointer[primary]
}

// primary is one run of a server, with the connections to it.
type primary struct {
	answer
	ctx     context.Context
	abandon context.CancelFunc // closes them, also those that are in use
}

func newFinder(config *pgx.ConnConfig, moved func()) *finder {
	f := &finder{config: config, moved: moved}
	f.ctx, f.stop = context.WithCancel(context.Background())
	return f
}

// doubt makes the next connection wait for a search.
func (f *finder) doubt() { f.doubts.Add(1) }

// find returns the primary, and whether it had to search.
func (f *finder) find(ctx context.Context) (_ *primary, searched bool, _ error) {
	if chosen := f.chosen.Load(); chosen != nil && f.settled.Load() == f.doubts.Load() {
		return chosen, false, nil
	}
	select {
	case result := <-f.searches.DoChan("", func() (any, error) { return nil, f.choose() }):
		return f.chosen.Load(), true, result.Err
	case <-ctx.Done():
		return nil, true, context.Cause(ctx)
	}
}

// choose keeps the present primary unless it has gone, or another has been promoted after it.
func (f *finder) choose() error {
	doubts, former := f.doubts.Load(), f.chosen.Load()
	var known answer
	if former != nil {
		known = former.answer
	}
	answers, err := search(f.ctx, f.config, known)
	if err != nil {
		return err
	}
	if former == nil || !slices.ContainsFunc(answers, former.sameRun) {
		next := &primary{answer: answers[0]}
		next.ctx, next.abandon = context.WithCancel(f.ctx)
		if f.chosen.Store(next); former != nil {
			former.abandon()
			f.moved()
		}
	}
	f.settled.Store(doubts)
	return nil
}

// pin makes a configuration lead to the primary alone.
func (f *finder) pin(ctx context.Context, config *pgx.ConnConfig) (searched bool, _ error) {
	chosen, searched, err := f.find(ctx)
	if err != nil {
		return searched, err
	}
	chosen.pin(config)
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := f.config.DialFunc(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return socket{conn, context.AfterFunc(chosen.ctx, func() { conn.Close() })}, nil
	}
	return searched, nil
}

// socket is closed when its primary is abandoned.
type socket struct {
	net.Conn
	release func() bool
}

func (s socket) Close() error {
	s.release()
	return s.Conn.Close()
}

// connect opens a connection to the primary, with a configuration that adjust may change.
func (f *finder) connect(ctx context.Context, adjust func(*pgx.ConnConfig)) (*pgx.Conn, error) {
	for {
		config := f.config.Copy()
		adjust(config)
		searched, err := f.pin(ctx, config)
		if err != nil {
			return nil, err
		}
		conn, err := pgx.ConnectConfig(ctx, config)
		if errors.As(err, new(*pgconn.ConnectError)) {
			f.doubt()
		}
		if err == nil || searched || ctx.Err() != nil {
			return conn, err
		}
	}
}

// watch looks for a new primary until stop is called, which ends a wait for a lost one.
func (f *finder) watch(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for pause.For(ctx, watchInterval) {
			f.doubt()
			_, _, _ = f.find(ctx) // while there is no primary, the call may as well wait
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}
