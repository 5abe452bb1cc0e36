package authority

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"time"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/base/accept"
	"lanternpost/internal/directory"
)

const (
	// ballotHold is how long a request waits for this authority to cast its ballot.
	ballotHold     = 10 * time.Second
	maxConnections = 12_000
	// spareDescriptors are for the engine's peers and files. It ends the process if it finds none.
	spareDescriptors = 512
)

func (a *authority) serve(ctx context.Context, listener net.Listener, extra func(*http.ServeMux)) error {
	descriptors := accept.Descriptors()
	if descriptors < spareDescriptors*3/2 {
		return fmt.Errorf("only %d files may be open; raise the limit with ulimit -n or LimitNOFILE", descriptors)
	}
	open := accept.NewCrowd(min(maxConnections, (descriptors-spareDescriptors)/2)) // each may be reading the archive
	public := http.NewServeMux()
	a.tracker.Routes(public, a.identity)
	public.HandleFunc("GET /v1/consensus/{epoch}", a.serveConsensus)
	a.page().Routes(public)
	if extra != nil {
		extra(public)
	}
	mux := http.NewServeMux()
	a.log.Routes(mux)
	mux.HandleFunc("GET /v1/ballot/{step}", a.serveBallot)
	mux.HandleFunc("POST /v1/descriptor", a.takeDescriptor)
	mux.HandleFunc("GET /v1/status", a.serveStatus)
	mux.Handle("GET /metrics", a.metrics())
	// An old disk must not speak for the network. But a relay that cannot be reached must hear so.
	for pattern, serve := range map[string]http.HandlerFunc{
		"GET /v1/relay/{key}": a.serveStanding,
		"GET /v1/silent":      func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, a.silent()) },
		"GET /v1/unlisted":    func(w http.ResponseWriter, r *http.Request) { writeJSON(w, a.unlisted(r.FormValue("q"))) },
	} {
		mux.Handle(pattern, once(func() bool { return !a.knownBehind() }, serve))
	}
	mux.Handle("/", once(a.upToDate, public))

	server := &http.Server{
		Handler: mux, MaxHeaderBytes: 8 << 10,
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				open.Leave(conn)
			}
		},
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 30 * time.Second, WriteTimeout: 3 * time.Minute, IdleTimeout: 10 * time.Second,
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError), // its lines name clients' addresses
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(open.Listener(listener)); ctx.Err() == nil {
		return err
	}
	return nil
}

// once serves a request once ready holds, or refuses it after a second.
func once(ready func() bool, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		for began := time.Now(); !ready(); {
			if time.Since(began) > time.Second || !pause(r.Context(), 50*time.Millisecond, nil) {
				http.Error(w, "this authority is catching up", http.StatusServiceUnavailable)
				return
			}
		}
		next.ServeHTTP(w, r)
	}
}

func (a *authority) takeDescriptor(w http.ResponseWriter, r *http.Request) {
	signed, err := io.ReadAll(http.MaxBytesReader(w, r.Body, directory.MaxDescriptorBytes))
	var d directory.Descriptor
	if err == nil {
		d, err = directory.OpenOffer(signed)
	}
	if err == nil {
		err = a.charter.admit(d)
	}
	if err == nil {
		err = a.registry.offer(ledger.Relay{Descriptor: d, Signed: signed}, time.Now())
	}
	var newer supersededError
	switch {
	case errors.As(err, &newer):
		w.Header().Set("Content-Type", "application/octet-stream")
		w.WriteHeader(http.StatusConflict)
		_, _ = w.Write(newer)
	case errors.Is(err, errRegistryFull):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}

func (a *authority) serveBallot(w http.ResponseWriter, r *http.Request) {
	step, err := strconv.ParseUint(r.PathValue("step"), 10, 64)
	for deadline := time.Now().Add(ballotHold); err == nil && time.Now().Before(deadline); {
		own, changed := a.ballot.watch()
		if own.signed != nil && own.step == step {
			w.Header().Set("Content-Type", "application/octet-stream")
			_, _ = w.Write(own.signed)
			return
		}
		if own.step > step || !pause(r.Context(), time.Until(deadline), changed) {
			break
		}
	}
	http.Error(w, "no ballot for that step", http.StatusNotFound)
}

func (a *authority) serveConsensus(w http.ResponseWriter, r *http.Request) {
	epoch, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
	if doc := a.tracker.Current(); doc != nil && r.PathValue("epoch") == "current" {
		epoch, err = doc.Epoch, nil
	}
	if err != nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeFile(w, r, a.archive.path(epoch))
}
