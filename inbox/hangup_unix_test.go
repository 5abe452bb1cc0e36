//go:build unix

package inbox

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A process that goes on after a hang has a caller's request, and has yet to notice that the caller has left.
func TestACallWhoseCallerHasLeftChangesNothing(t *testing.T) {
	t.Parallel()
	const token = "0123456789abcdef"
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "the only copy"))
	id := r.all()[0].Stream
	asOf := must(r.store.StreamNow(r.ctx, id))
	read, ended := make(chan struct{}), make(chan int)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, call *http.Request) {
		body := must(io.ReadAll(call.Body))
		read <- struct{}{}
		<-call.Context().Done()
		unaware, cancel := context.WithCancel(context.WithoutCancel(call.Context()))
		defer cancel()
		call, answer := call.WithContext(unaware), httptest.NewRecorder()
		call.Body = io.NopCloser(strings.NewReader(string(body)))
		r.Handler(token).ServeHTTP(answer, call)
		ended <- answer.Code
	})}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = serveCallers(server, listener, 8) }()
	defer server.Close()

	for _, call := range []struct{ method, path, body string }{
		{"POST", fmt.Sprintf("streams/%s/replies?key=1", id), "text"},
		{"POST", fmt.Sprintf("streams/%s/files?name=plan&key=2", id), "file"},
		{"POST", "consumers/a/next", fmt.Sprintf(`{"ack": [%q], "delete": true}`, r.all()[0].Ref)},
		{"PUT", fmt.Sprintf("streams/%s/ban?as_of=%s", id, asOf), ""},
		{"DELETE", fmt.Sprintf("streams/%s?as_of=%s", id, asOf), ""},
	} {
		conn := must(net.Dial("tcp", listener.Addr().String()))
		request := must(http.NewRequest(call.method, "http://inbox/v1/"+call.path, strings.NewReader(call.body)))
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set(horizonHeader, firstHorizon)
		check(request.Write(conn))
		<-read
		check(conn.Close())
		if status := <-ended; status != http.StatusServiceUnavailable {
			t.Errorf("%s %s gave %d", call.method, call.path, status)
		}
	}
	if got := r.summary(id); got.Replies != 0 || got.Messages != 1 || got.Banned {
		t.Errorf("the stream is %+v", got)
	}
}
