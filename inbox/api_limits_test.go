package inbox

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCloseEndsAFileThatHasStalled(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	check(r.send(r.source(), "hello"))
	content, writer := io.Pipe()
	defer writer.Close()
	posted := make(chan error)
	go func() {
		_, err := r.ReplyFile(r.ctx, r.all()[0].Stream, Attachment{"x", 1000}, content, "")
		posted <- err
	}()
	must(writer.Write([]byte("the start")))
	go r.Close()
	select {
	case err := <-posted:
		r.wantError(err, ErrClosed)
	case <-time.After(20 * time.Second):
		t.Error("the call outlasts Close")
	}
}

func TestAFullAPIMakesRoomOrSaysSo(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), &http.Server{Handler: r.Handler(readingToken), ReadHeaderTimeout: time.Minute}
	go func() { _ = serveCallers(server, listener, 2) }()
	defer server.Close()
	call := func(path string) int { // and keep the connection
		conn := must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		check(conn.SetDeadline(time.Now().Add(20 * time.Second)))
		fmt.Fprintf(conn, "GET /v1/%s HTTP/1.1\r\nHost: inbox\r\nAuthorization: Bearer %s\r\n\r\n", path, readingToken)
		return must(http.ReadResponse(bufio.NewReader(conn), nil)).StatusCode //nolint:bodyclose // the cleanup does
	}
	for _, path := range []string{"status", "status", "status", "events", "events"} {
		if status := call(path); status != http.StatusOK {
			t.Fatalf("beside idle connections, %s gave %d", path, status)
		}
	}
	if status := call("status"); status != http.StatusServiceUnavailable {
		t.Errorf("beside busy connections, a call gave %d", status)
	}
}

// stalledCaller takes no answer until it may go on.
type stalledCaller struct {
	http.ResponseWriter
	holding *atomic.Int64
	goOn    context.Context
}

func (c stalledCaller) Write(p []byte) (int, error) {
	if c.goOn.Err() == nil {
		c.holding.Add(1)
		<-c.goOn.Done()
	}
	return len(p), nil
}

func TestSlowCallersShareTheMemoryForPages(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{Memory: leastMemory})
	check(r.send(r.source(), string(noise(MaxMessageSize))))
	stream := r.all()[0].Stream
	must(r.Reply(r.ctx, stream, noise(MaxMessageSize), ""))
	ofStream := fmt.Sprint("GET streams/", stream)
	for _, call := range []string{"POST consumers/a/next", `POST consumers/a/next {"wait":1}`, ofStream + "/messages", ofStream + "/replies"} {
		parts := append(strings.Fields(call), "")
		goOn, letGo := context.WithCancel(r.ctx)
		var holding atomic.Int64
		var calls sync.WaitGroup
		for range 12 {
			calls.Go(func() {
				request := httptest.NewRequestWithContext(r.ctx, parts[0], "/v1/"+parts[1], strings.NewReader(parts[2]))
				request.Header.Set("Authorization", "Bearer "+readingToken)
				r.Handler(readingToken).ServeHTTP(stalledCaller{httptest.NewRecorder(), &holding, goOn}, request)
			})
		}
		r.eventually("a caller has its page", func() bool { return holding.Load() > 1 })
		time.Sleep(300 * time.Millisecond)
		if held := holding.Load() * MaxMessageSize; held > leastMemory/10 {
			t.Errorf("callers of %s hold %d MiB", call, held>>20)
		}
		letGo()
		calls.Wait()
	}
}

func TestALongBatchIsRefusedBeforeItIsDecoded(t *testing.T) {
	body := []byte("[" + strings.Repeat("{},", 2_700_000) + "{}]")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := parseBatch(body)
	if runtime.ReadMemStats(&after); err == nil || after.TotalAlloc-before.TotalAlloc > 100<<20 {
		t.Errorf("it took %d MiB, and gave %v", (after.TotalAlloc-before.TotalAlloc)>>20, err)
	}
}

func FuzzBatch(f *testing.F) {
	f.Add([]byte(`[{"stream":"f964430e4d5a0f55a1c07e3b9d2f6481","body":"","key":"1","file":{"name":"a","ref":"1-5b0e7c1d"}}]`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if replies, err := parseBatch(body); len(replies) > MaxPage || err != nil && replies != nil {
			t.Errorf("got %d replies, and %v", len(replies), err)
		}
	})
}
