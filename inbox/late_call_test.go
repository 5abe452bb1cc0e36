package inbox

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
)

// giveUp makes a call through a tunnel that keeps the request which would change something, and
// closes the call. deliver passes that request on, ahead of any close, and waits for its answer.
func (r *rig) giveUp(call func(context.Context, *Remote) error) (deliver func()) {
	direct := r.remote()
	onward, held := httputil.NewSingleHostReverseProxy(must(url.Parse(direct.base))), make(chan *http.Request, 1)
	ctx, cancel := context.WithCancel(r.ctx)
	tunnel := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			onward.ServeHTTP(w, request)
			return
		}
		kept := request.Clone(r.ctx)
		kept.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(request.Body))))
		held <- kept
		cancel()
		<-request.Context().Done()
	}))
	defer tunnel.Close()
	r.wantError(call(ctx, NewRemote(tunnel.URL, direct.token)), context.Canceled)
	return func() { onward.ServeHTTP(httptest.NewRecorder(), <-held) }
}

func testLateDeletion(t *testing.T, r *rig) {
	source := r.source()
	id := source.State().ID()
	check(r.send(source, "old"))
	deliver := r.giveUp(func(ctx context.Context, far *Remote) error { return far.DeleteStream(ctx, id) })
	check(r.send(source, "new"))
	deliver()
	r.wantTexts("new")
	deliver = r.giveUp(func(ctx context.Context, far *Remote) error { return far.delete(ctx, "streams/%s", id) })
	deliver() // without as_of
	r.wantTexts("new")

	check(r.Ban(r.ctx, id, true))
	deliver = r.giveUp(func(ctx context.Context, far *Remote) error { return far.Ban(ctx, id, false) })
	check(r.Ban(r.ctx, id, true))
	if deliver(); !must(r.Streams(r.ctx, StreamID{}, 0))[0].Banned {
		t.Error("a late call has lifted a later ban")
	}
}

func testLateSkip(t *testing.T, r *rig) {
	source := r.source()
	wantUnread := func(count int, otherwise string) {
		t.Helper()
		if unread := must(r.Next(r.ctx, "desk", Step{})); len(unread) != count {
			t.Errorf("%s: %d are unread, want %d", otherwise, len(unread), count)
		}
	}
	skip := func(ctx context.Context, far *Remote) error { return far.Skip(ctx, "desk") }
	drop := func(ctx context.Context, far *Remote) error { return far.DropConsumer(ctx, "desk") }
	check(r.send(source, "old"))
	deliver := r.giveUp(skip)
	check(r.send(source, "new"))
	deliver()
	wantUnread(1, "a late skip has passed a newer message")

	deliver = r.giveUp(drop)
	check(r.Skip(r.ctx, "desk"))
	deliver()
	wantUnread(1, "a late drop has forgotten a later acknowledgement")

	lateSkip, lateDrop := r.giveUp(skip), r.giveUp(drop)
	check(r.DropConsumer(r.ctx, "desk"))
	lateSkip()
	wantUnread(2, "a late skip has undone a later drop")
	check(r.Skip(r.ctx, "desk"))
	lateDrop()
	wantUnread(0, "a late drop has taken a later consumer of that name")
}

func testLateRevocation(t *testing.T, r *rig) {
	r.config.Dir = t.TempDir()
	r.restart()
	must(r.AddToken(r.ctx, "alice", false))
	deliver := r.giveUp(func(ctx context.Context, far *Remote) error { return far.RevokeToken(ctx, "alice") })
	check(r.RevokeToken(r.ctx, "alice"))
	must(r.AddToken(r.ctx, "alice", false))
	if deliver(); len(must(r.Tokens(r.ctx))) != 1 {
		t.Error("a late call has revoked a later token of that name")
	}
}
