// Package inbox is the destination of Lanternpost message streams. It saves each
// message once and in order before it issues the receipt, and lets a service read
// by cursor and reply.
//
// A Go service embeds it with [Open] and [Inbox.Serve]. [Run] is the whole
// daemon, with the HTTP API that [Connect] and other languages use.
package inbox

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/postgres"
	"lanternpost/internal/base/accept"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

const (
	sweepInterval = 10 * time.Second
	warnInterval  = time.Minute
	openPause     = 500 * time.Millisecond
)

// Inbox is an open inbox. It is safe for concurrent use.
type Inbox struct {
	// Fixed at construction.
	key    keys.ID
	tls    *tls.Config
	store  *store.Store
	logger *slog.Logger
	memory memory
	seats  accept.Seats
	ctx    context.Context
	stop   context.CancelCauseFunc
	close  func() error

	// working counts everything that may touch the store.
	working sync.WaitGroup
	warned  [message.ErrProtocol + 1]rate.Sometimes // by code

	mu       sync.Mutex
	sessions map[StreamID][]*session // those that replies go to
}

// Open opens the inbox in c.Dir, and creates it if the folder is new. If the disk
// fails a sync of the embedded store, the process ends, since nothing more can be
// known to be saved. A full disk is only an error.
func Open(ctx context.Context, c Config) (*Inbox, error) {
	c, err := c.complete()
	if err != nil {
		return nil, err
	}
	identity, made, err := c.identity()
	if err != nil {
		return nil, err
	}
	db, err := openDatabase(ctx, c)
	if err != nil {
		return nil, err
	}
	in, err := start(ctx, c, identity, db, time.Now)
	if err == nil && in.store.Fresh() && !made {
		c.Logger.Warn("the store is empty but the key is not new: if this inbox has run before, what it held is lost, and sources with receipts will be told so")
	}
	return in, err
}

func openDatabase(ctx context.Context, c Config) (kv.DB, error) {
	if c.Postgres != "" {
		return postgres.Open(ctx, c.Postgres)
	}
	dir := filepath.Join(c.Dir, storeDir)
	if err := config.MakeDir(dir); err != nil {
		return nil, err
	}
	return embedded.Open(vfs.Default, dir, c.Logger)
}

// shareDescriptors returns how many connections leave the store its files, without
// which it ends the process.
func shareDescriptors() (sources, service int) {
	const spare, least = 64, 16
	free := accept.Descriptors() - embedded.OpenFiles - spare
	service = max(least, free/32)
	return max(least, free-service), service
}

func start(ctx context.Context, c Config, identity *keys.Identity, db kv.DB, now func() time.Time) (_ *Inbox, err error) {
	in := &Inbox{
		key:      identity.ID(),
		logger:   c.Logger,
		memory:   newMemory(int64(c.Memory)),
		sessions: map[StreamID][]*session{},
	}
	for code := range in.warned {
		in.warned[code].Interval = warnInterval
	}
	sources, _ := shareDescriptors()
	in.seats.Max, in.seats.OnFull = min(c.Connections, sources), func() { in.warn(message.ErrBusy) }
	if sources < c.Connections {
		c.Logger.Warn("the limit on open files allows fewer connections; raise it with ulimit -n or LimitNOFILE", "connections", sources)
	}
	if in.tls, err = message.ServerTLS(identity); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	if in.store, err = store.Open(ctx, db, store.Options{Limits: c.limits(), Now: now, Logger: c.Logger, OnReply: in.onReply}); err != nil {
		return nil, err
	}
	in.ctx, in.stop = context.WithCancelCause(context.Background())
	in.close = sync.OnceValue(func() error {
		in.mu.Lock()
		in.stop(ErrClosed)
		in.mu.Unlock()
		in.working.Wait()
		return in.store.Close()
	})
	in.working.Go(in.sweep)
	return in, nil
}

// Key returns the public key. Sources address the inbox as Key()+"@HOST:PORT".
func (in *Inbox) Key() string { return in.key.String() }

// Close ends every connection and call, and closes the store. It may be called again.
func (in *Inbox) Close() error { return in.close() }

// using runs call with a context that Close ends, and makes Close wait for it.
func using[T any](ctx context.Context, in *Inbox, call func(context.Context) (T, error)) (none T, _ error) {
	in.mu.Lock()
	if in.ctx.Err() != nil {
		in.mu.Unlock()
		return none, ErrClosed
	}
	in.working.Add(1)
	in.mu.Unlock()
	defer in.working.Done()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(in.ctx, func() { cancel(ErrClosed) })()
	return call(ctx)
}

// do is using, for a call without a result.
func (in *Inbox) do(ctx context.Context, call func(context.Context) error) error {
	_, err := using(ctx, in, func(ctx context.Context) (any, error) { return nil, call(ctx) })
	return err
}

// Serve takes exits' connections from listener, which it closes. It returns nil
// once the inbox is closed.
func (in *Inbox) Serve(listener net.Listener) error {
	defer listener.Close()
	return in.do(context.Background(), func(ctx context.Context) error {
		return in.seats.Serve(ctx, listener, func(conn net.Conn) { in.converse(ctx, conn) })
	})
}

func (in *Inbox) sweep() {
	for ticks := time.Tick(min(sweepInterval, max(in.store.Retention/2, time.Second))); ; {
		if err := in.store.Sweep(in.ctx); err != nil && in.ctx.Err() == nil {
			in.logger.Warn("could not apply the retention", "error", err)
		}
		select {
		case <-ticks:
		case <-in.ctx.Done():
			return
		}
	}
}

// warn tells the operator of a refusal, at most once a minute for each reason.
func (in *Inbox) warn(code message.Code) {
	in.warned[code].Do(func() { in.logger.Warn("refused a source", "reason", code.Error()) })
}

// openPatiently is Open, but waits for a database that is down. It returns nothing if ctx ends first.
func openPatiently(ctx context.Context, c Config) (*Inbox, error) {
	warnings := rate.Sometimes{Interval: warnInterval}
	for {
		in, err := Open(ctx, c)
		if !errors.Is(err, kv.ErrUnavailable) {
			return in, err
		}
		warnings.Do(func() { c.Logger.Warn("waiting for the database", "error", err) })
		select {
		case <-time.After(openPause):
		case <-ctx.Done():
			return nil, nil
		}
	}
}

// Run is the inbox daemon: it serves sources on c.Listen and the HTTP API on
// c.API until ctx ends. Unlike Open, it waits for a database that is down.
func Run(ctx context.Context, c Config) (err error) {
	if c, err = c.complete(); err != nil {
		return err
	}
	in, err := openPatiently(ctx, c)
	if in == nil {
		return err
	}
	defer func() { err = errors.Join(err, in.Close()) }()
	token, err := c.ensureToken()
	if err != nil {
		return err
	}
	sources, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	defer sources.Close()
	service, err := net.Listen("tcp", c.API)
	if err != nil {
		return err
	}
	c.Logger.Info("the inbox is open", "key", in.Key(), "listen", sources.Addr(), "api", service.Addr())

	server := &http.Server{Handler: in.Handler(token), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	_, callers := shareDescriptors()
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return in.Serve(sources) })
	group.Go(func() error { return server.Serve(netutil.LimitListener(service, callers)) })
	<-running.Done()
	server.Close()
	in.Close() // its error is reported above
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}
