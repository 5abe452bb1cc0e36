package forwarder

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/net/netutil"

	"lanternpost/internal/base/accept"
	"lanternpost/internal/transport/bridge/wire"
)

// spareConnections may be open beside the callers, to send a request or be refused.
const spareConnections = 256

// ServePlain takes the connections of a pluggable transport's server, until ctx ends.
func (f *Forwarder) ServePlain(ctx context.Context, listener net.Listener) error {
	seats := accept.Seats{Max: f.Max + spareConnections, OnFull: f.OnFull}
	return seats.Serve(ctx, listener, func(conn net.Conn) {
		if port := f.admit(); port != nil {
			defer f.release(port)
			f.forward(ctx, conn, port)
		}
	})
}

// ServeWebSockets takes the requests that a web server passes on, whatever their path, until ctx ends.
func (f *Forwarder) ServeWebSockets(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, MaxHeaderBytes: 8 << 10,
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { f.upgrade(ctx, w, r) }),
	}
	server.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, f.Max+spareConnections)); ctx.Err() == nil {
		return err
	}
	return nil
}

func (f *Forwarder) upgrade(ctx context.Context, w http.ResponseWriter, r *http.Request) {
	port := f.admit()
	if port == nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	defer f.release(port)
	// Any origin will do, since a page could borrow no cookie or other authority here.
	if socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true}); err == nil {
		f.forward(ctx, wire.Stream(socket), port)
	}
}
