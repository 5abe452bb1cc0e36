package library_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
)

// halting acts once, when it has written more than sockets hold, so that its reader has begun.
type halting struct {
	http.ResponseWriter
	written int
	act     func()
}

func (h *halting) Write(p []byte) (int, error) {
	if h.written += len(p); h.written > 8<<20 {
		h.act()
	}
	return h.ResponseWriter.Write(p)
}

func TestAColleagueWhoActsAtTheSameTimeCausesNoFalseReport(t *testing.T) {
	t.Parallel()
	const token = "0123456789abcdef"
	p, into := newSealedPost(t), t.TempDir()
	file := lanternpost.Enclosure{Path: filepath.Join(t.TempDir(), "minutes")}
	testkit.Must(0, os.WriteFile(file.Path, make([]byte, 9<<20), 0o600))
	testkit.Must(0, p.open().Send(testkit.Context(t), lanternpost.Letter{Key: testkit.NewKey(), Files: []lanternpost.Enclosure{file}}, nil))
	ctx, id, ref := testkit.Context(t), p.id(), p.held()[0].Ref
	colleagues := testkit.Must(p.threadOf(bob).Save(ctx, ref, t.TempDir()))
	saveFirst := sync.OnceFunc(func() { testkit.Must(0, os.Rename(colleagues, filepath.Join(into, filepath.Base(colleagues)))) })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, call *http.Request) {
		if strings.HasSuffix(call.URL.Path, "/messages") || strings.HasSuffix(call.URL.Path, "/starts") {
			testkit.Must(0, p.DeleteStream(ctx, id))
		}
		p.Handler(token).ServeHTTP(&halting{ResponseWriter: w, act: saveFirst}, call)
	}))
	defer server.Close()
	remote := inbox.NewRemote(server.URL, token)
	if _, err := reporter.NewThread(remote, alice, id).Save(ctx, ref, into); err != nil {
		t.Errorf("saving a file that a colleague has just saved gave %v", err)
	}
	desk := reporter.NewDesk(remote, alice)
	err := desk.Refresh(ctx)
	if _, others := desk.Sources(); others != 0 || err != nil {
		t.Errorf("a stream that a colleague has just cleared counts %d times as others', with %v", others, err)
	}
}
