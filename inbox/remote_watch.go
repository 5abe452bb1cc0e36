package inbox

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/message"
)

const (
	// quietCall is how long a call may stand still before its server is asked for a sign of life.
	// quietUpload is longer, since buffers and tunnels take a file in bursts.
	quietCall, quietUpload = 30 * time.Second, 2 * time.Minute
	// lifePatience is how long the server then has for that, even behind a full line.
	lifePatience = time.Minute
	watchStep    = 5 * time.Second
	// A call that stands still at a deserted machine is given up sooner. A transfer waits longer, since a slow line
	// may look the same for seconds, unless it is hasty.
	desertedCall, desertedTransfer = leastSilence, 15 * time.Second
)

var errHung = errors.New("the inbox has stopped answering")

// hastyKey marks the context of a transfer that can begin again, and has not yet. So a slow line costs it one try at most.
type hastyKey struct{}

func hasty(ctx context.Context) context.Context { return context.WithValue(ctx, hastyKey{}, true) }

// callWatch gives a call up when its server hangs. Silence alone does not show that, since a call may rightly
// wait for any time. Nor does TCP, since the system answers for a process that hangs.
type callWatch struct {
	ctx   context.Context
	end   context.CancelCauseFunc
	moved atomic.Bool
	// transfers is set for a file that goes up, and once an answer is coming down.
	transfers atomic.Bool
}

// watchedTrip is RoundTrip under a callWatch, which lasts until the answer's body is closed.
func (r *Remote) watchedTrip(transport *http.Transport, request *http.Request, isDeserted func() bool) (*http.Response, error) {
	w, quiet := new(callWatch), quietCall
	w.ctx, w.end = context.WithCancelCause(request.Context())
	var dialled atomic.Bool
	traced := httptrace.WithClientTrace(w.ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { dialled.Store(true) }})
	if request = request.WithContext(traced); request.ContentLength > message.ChunkSize {
		request.Body, quiet = watchedBody{request.Body, w}, quietUpload
	}
	w.transfers.Store(!isRepeatable(request) || carriesFile(request))
	go w.run(quiet, isDeserted, func(ctx context.Context) bool { return r.showsLife(ctx, request.URL) })
	response, err := transport.RoundTrip(request)
	if err != nil {
		if w.end(nil); !dialled.Load() {
			err = unreached(err)
		}
		return nil, err
	}
	w.transfers.Store(true)
	response.Body = watchedAnswer{watchedBody{response.Body, w}}
	return response, nil
}

func (w *callWatch) run(quiet time.Duration, isDeserted func() bool, showsLife func(context.Context) bool) {
	isHasty := w.ctx.Value(hastyKey{}) != nil
	for still := time.Duration(0); pause.For(w.ctx, askStep); {
		if still += askStep; w.moved.Swap(false) {
			still = 0
		} else if (still >= desertedTransfer || still >= desertedCall && (isHasty || !w.transfers.Load())) && isDeserted() {
			w.end(errHung)
		} else if still%quiet == 0 && !w.awaitLife(showsLife) {
			w.end(errHung)
		}
	}
}

func (w *callWatch) awaitLife(showsLife func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(w.ctx, lifePatience)
	defer cancel()
	for !w.moved.Load() && !showsLife(ctx) {
		if !pause.For(ctx, watchStep) {
			return w.moved.Load()
		}
	}
	return true
}

// showsLife reports whether the server reacts to a new connection, if only by refusing what comes on it. No token is sent.
func (r *Remote) showsLife(ctx context.Context, server *url.URL) bool {
	conn, err := r.transport.DialContext(ctx, "tcp", net.JoinHostPort(server.Hostname(), cmp.Or(server.Port(), server.Scheme)))
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if r.pin != nil {
		_, _ = message.Handshake(ctx, conn, r.pin.presentKey())
	} else if _, err := io.WriteString(conn, "OPTIONS * HTTP/1.0\r\n\r\n"); err == nil {
		_, _ = conn.Read(make([]byte, 1))
	}
	return ctx.Err() == nil
}

type watchedBody struct {
	io.ReadCloser
	watch *callWatch
}

func (b watchedBody) Read(p []byte) (int, error) {
	defer b.watch.moved.Store(true)
	return b.ReadCloser.Read(p)
}

type watchedAnswer struct{ watchedBody }

func (a watchedAnswer) Close() error {
	defer a.watch.end(nil)
	return a.ReadCloser.Close()
}
