package inbox

import (
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/postgres"
	"lanternpost/internal/base/kv"
)

const (
	openPause   = 500 * time.Millisecond
	maxScrapers = 8
)

// openPatiently is Open, but waits for a database that is down or a disk that is full. It returns nothing if ctx ends first.
func openPatiently(ctx context.Context, c Config) (*Inbox, error) {
	warnings := rate.Sometimes{Interval: warnInterval}
	for hindrance := ""; ; {
		in, err := Open(ctx, c)
		if !errors.Is(err, kv.ErrUnavailable) && !errors.Is(err, kv.ErrFull) && !errors.Is(err, syscall.ENOSPC) {
			return in, err
		}
		if postgres.IsHindrance(err) && err.Error() != hindrance {
			hindrance, warnings = err.Error(), rate.Sometimes{Interval: warnInterval}
		}
		warnings.Do(func() { c.Logger.Warn("waiting for the store", "error", err) })
		if !pause.For(ctx, openPause) {
			return nil, nil
		}
	}
}

// Run is the inbox daemon: it serves sources on c.Listen and the HTTP API on
// c.API until ctx ends. Unlike Open, it waits while no database can be used, or for room on its disk.
func Run(ctx context.Context, c Config) (err error) {
	c, err = c.complete()
	if err != nil {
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
	defer service.Close()
	group, running := errgroup.WithContext(ctx)
	serve := func(listener net.Listener, callers int, handler http.Handler) {
		server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
		context.AfterFunc(running, func() { _ = server.Close() })
		group.Go(func() error { return serveCallers(server, listener, callers) })
	}
	if c.Metrics != "" {
		scrapers, err := net.Listen("tcp", c.Metrics)
		if err != nil {
			return err
		}
		serve(scrapers, maxScrapers, in.metricsHandler())
	}
	_, callers := c.shareDescriptors()
	serve(service, callers, in.Handler(token))
	c.Logger.Info("the inbox is open", "key", in.Key(), "listen", sources.Addr(), "api", service.Addr())
	group.Go(func() error { return in.Serve(sources) })
	if c.Ready != nil {
		c.Ready()
	}
	<-running.Done()
	in.Close() // its error is reported above
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}
