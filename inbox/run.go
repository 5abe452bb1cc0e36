package inbox

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/replica/mesh"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

const (
	openPause   = 500 * time.Millisecond
	maxScrapers = 8
	// smallHeader bounds a request at the ports that strangers may reach.
	smallHeader = 16 << 10
)

// openPatiently is Open, but waits for a disk that is full, or a name that does not resolve. It returns nothing if ctx ends first.
func openPatiently(ctx context.Context, c Config) (*Inbox, error) {
	warnings := rate.Sometimes{Interval: warnInterval}
	for {
		in, err := Open(ctx, c)
		if !errors.Is(err, kv.ErrUnavailable) && !errors.Is(err, kv.ErrFull) && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, errNoName) {
			return in, err
		}
		warnings.Do(func() { c.Logger.Warn("waiting for the store", "error", err) })
		if !pause.For(ctx, openPause) {
			return nil, nil
		}
	}
}

// Run is the inbox daemon: it serves sources on c.Listen and the HTTP API on
// c.API until ctx ends. Unlike Open, it waits for room on its disk.
func Run(ctx context.Context, c Config) (err error) {
	c, err = c.complete()
	if err = cmp.Or(err, c.checkAPI()); err != nil {
		return err
	}
	in, err := openPatiently(ctx, c)
	if in == nil {
		return err
	}
	defer func() { err = errors.Join(err, in.Close()) }()
	token, err := in.tokenToServe(ctx, c)
	if err != nil {
		return err
	}
	sources, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	defer sources.Close()
	if c.WrapListener != nil {
		sources = c.WrapListener(sources)
	}
	service, err := net.Listen("tcp", c.API)
	if err != nil {
		return err
	}
	defer service.Close()
	group, running := errgroup.WithContext(ctx)
	serve := func(listener net.Listener, callers, headerBytes int, handler http.Handler) {
		server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: headerBytes}
		server.ErrorLog = log.New(io.Discard, "", 0) // which would name the address of each caller that fails its handshake
		context.AfterFunc(running, func() { _ = server.Close() })
		group.Go(func() error { return serveCallers(server, listener, callers) })
	}
	if c.Metrics != "" {
		scrapers, err := net.Listen("tcp", c.Metrics)
		if err != nil {
			return err
		}
		serve(scrapers, maxScrapers, smallHeader, in.metricsHandler())
	}
	_, callers := c.shareDescriptors()
	if c.Reporters != "" {
		reporters, err := c.listenForReporters()
		if err != nil {
			return err
		}
		serve(reporters, callers, smallHeader, in.Handler(""))
	}
	api := c.withPresentToken(token, in.Handler(token))
	if serve(service, callers, http.DefaultMaxHeaderBytes, api); in.replicas != nil {
		serve(in.replicas.Guests(), min(callers, mesh.MaxGuests), http.DefaultMaxHeaderBytes, api)
	}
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

func (c Config) listenForReporters() (net.Listener, error) {
	identity, _, err := c.identity()
	if err != nil {
		return nil, err
	}
	chain, chainErr := c.succession(identity.ID())
	settings, err := message.ServerTLS(identity, chain[:min(len(chain), maxSuccession)]...)
	if err := errors.Join(chainErr, err); err != nil {
		return nil, err
	}
	return tls.Listen("tcp", c.Reporters, settings)
}
