package inbox

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestARevocationEndsItsTokensOpenCalls(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{Dir: t.TempDir()})
	source, content := r.source(), testkit.Random(40<<20) // more than sockets hold
	check(source.Attach(r.ctx, file("large", content, "")))
	var open atomic.Int32
	api := r.Handler("")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, call *http.Request) {
		open.Add(1)
		defer open.Add(-1)
		api.ServeHTTP(w, call)
	}))
	defer server.Close()
	defer server.CloseClientConnections()
	lost, kept := NewRemote(server.URL, must(r.AddTokenForAllStreams(r.ctx, "lost", false))), NewRemote(server.URL, must(r.AddTokenForAllStreams(r.ctx, "kept", false)))
	stolen, honest := must(lost.OpenAttachment(r.ctx, r.all()[0].Ref)), must(kept.OpenAttachment(r.ctx, r.all()[0].Ref))
	defer stolen.Close()
	defer honest.Close()
	body, writer := io.Pipe()
	defer writer.Close()
	posted := make(chan error, 1)
	go func() {
		_, err := lost.ReplyFile(r.ctx, source.State().ID(), Attachment{Name: "late", Size: 2 * message.ChunkSize}, body, "key")
		posted <- err
	}()
	must(writer.Write(content[:message.ChunkSize]))
	r.eventually("three calls", func() bool { return open.Load() == 3 })

	check(r.RevokeToken(r.ctx, "lost"))
	r.eventually("the end of the revoked token's calls", func() bool { return open.Load() == 1 })
	go func() { _, _ = writer.Write(content[:message.ChunkSize]) }()
	if n, err := io.Copy(io.Discard, stolen); err == nil || <-posted == nil || len(must(r.Replies(r.ctx, source.State().ID(), 0, 0))) > 0 {
		t.Errorf("the revoked token has written, or has read %d bytes: %v", n, err)
	}
	if n, err := io.Copy(io.Discard, honest); err != nil || n != int64(len(content)) {
		t.Errorf("another token read %d bytes: %v", n, err)
	}
}

func TestATokenIsRefusedThoughAFullDiskCannotStoreItsRevocation(t *testing.T) {
	t.Parallel()
	db := &troubled{DB: must(onDisk(vfs.NewMem())())}
	r := newRig(t, db.open, Config{Dir: t.TempDir()})
	stolen := must(r.AddToken(r.ctx, "bob", false))
	db.full.Store(true)
	if r.RevokeToken(r.ctx, "bob") == nil {
		t.Error("the failure was not told")
	}
	for range 100 {
		_, err := r.admit(r.ctx, reportersRoutes[0], stolen, "")
		r.wantError(err, errUnauthorized)
	}
	if tries := db.refused.Load(); tries > 20 {
		t.Errorf("it has tried %d writes", tries)
	}
	if !must(r.readRevoked()).has(must(r.store.Tokens(r.ctx))[0].Digest) {
		t.Error("it is noted on no other disk")
	}
	db.full.Store(false)
	r.eventually("the revocation to be stored", func() bool { return len(must(r.store.Tokens(r.ctx))) == 0 })
}

func TestAHandlerCannotRenewTheDeadlineOfACallThatIsBrokenOff(t *testing.T) {
	t.Parallel()
	written := make(chan error, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		answer := &revocable{ResponseWriter: w}
		answer.breakOff()
		control := http.NewResponseController(answer)
		check(control.SetWriteDeadline(time.Now().Add(time.Hour)))
		written <- control.Flush()
	}))
	defer server.Close()
	if response, err := server.Client().Do(must(http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, nil))); err == nil {
		check(response.Body.Close())
	}
	if <-written == nil {
		t.Error("it has gone on writing")
	}
}
