package inbox

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

// pipedMachines serves each place over pipes. One that hangs still accepts connections, as its system would.
type pipedMachines struct {
	net.Listener
	ctx   context.Context
	calls chan net.Conn
	hung  sync.Map
}

func (m *pipedMachines) Close() error { return nil }

func (m *pipedMachines) Accept() (net.Conn, error) {
	select {
	case conn := <-m.calls:
		return conn, nil
	case <-m.ctx.Done():
		return nil, net.ErrClosed
	}
}

// pipedRemote has two places if it is pinned. serve may call hang, which returns only when the test ends.
func pipedRemote(t *testing.T, pinned bool, serve func(w http.ResponseWriter, r *http.Request, hang func())) (context.Context, *Remote) {
	m, identity, remote := &pipedMachines{ctx: t.Context(), calls: make(chan net.Conn, 1)}, keys.Generate(), NewRemote("http://a.test:1", "token")
	dial := func(_ context.Context, _, place string) (net.Conn, error) {
		near, far := net.Pipe()
		context.AfterFunc(m.ctx, func() { near.Close() })
		if pinned {
			far = tls.Server(far, must(message.ServerTLS(identity)))
		}
		if _, hung := m.hung.Load(place); !hung {
			m.calls <- far
		}
		return near, nil
	}
	if pinned {
		remote = must(NewPinnedRemote(identity.ID().String()+"@a.test:1,b.test:1", "secret"))
		remote.transport.DialTLSContext = func(ctx context.Context, _, place string) (net.Conn, error) {
			return message.Handshake(ctx, must(dial(ctx, "", place)), identity.ID())
		}
	}
	remote.transport.DialContext = dial
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, hung := m.hung.Load(r.Host); hung {
			<-m.ctx.Done()
		} else if r.URL.Path == "/v1/machines" {
			return // as an earlier release has no routes
		}
		serve(w, r, func() {
			if _, already := m.hung.Swap("a.test:1", true); !already {
				<-m.ctx.Done()
			}
		})
	})}
	go func() { _ = server.Serve(m) }()
	t.Cleanup(func() { time.Sleep(time.Second) }) // net/http lingers before it closes
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	t.Cleanup(func() { cancel(); remote.Close() })
	return ctx, remote
}

func TestATransferLeavesAMachineThatHangs(t *testing.T) {
	const size = 100 * message.ChunkSize
	upload := func(name string) func(context.Context, *Remote) error {
		return func(ctx context.Context, r *Remote) error {
			_, err := r.PostFile(ctx, Outgoing{Key: "key"}, Attachment{name, size}, bytes.NewReader(make([]byte, size)))
			return err
		}
	}
	for name, transfer := range map[string]func(context.Context, *Remote) error{
		"within an upload": upload("half"),
		"after an upload":  upload("whole"),
		"within a page": func(ctx context.Context, r *Remote) error {
			if _, err := r.Streams(ctx, StreamID{}, 0); err != nil {
				return errors.New(err.Error()) // it needs no help from its caller
			}
			return nil
		},
		"within a download": func(ctx context.Context, r *Remote) error {
			file := must(r.OpenAttachment(ctx, Ref{}))
			defer file.Close()
			_, err := io.ReadAll(file)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, remote := pipedRemote(t, true, func(w http.ResponseWriter, r *http.Request, hang func()) {
					if r.Method == http.MethodGet {
						w.Header().Set("Content-Length", "4")
						w.(http.Flusher).Flush()
					} else if _, _ = io.CopyN(io.Discard, r.Body, size/2); r.URL.Query().Get("name") == "half" {
						hang()
					}
					_, _ = io.Copy(io.Discard, r.Body)
					hang()
					_, _ = io.WriteString(w, "null")
				})
				start := time.Now()
				if err := message.AtEachPlace(func() error { return transfer(ctx, remote) }); err != nil || time.Since(start) > 200*time.Second {
					t.Errorf("after %v: %v", time.Since(start), err)
				}
			})
		})
	}
}

func TestACallWaitsForASlowInboxAndNotForOneThatHangs(t *testing.T) {
	for _, want := range []error{nil, errHung} {
		synctest.Test(t, func(t *testing.T) {
			ctx, remote := pipedRemote(t, false, func(w http.ResponseWriter, _ *http.Request, hang func()) {
				if time.Sleep(30 * time.Minute); want != nil {
					hang()
				}
				_, _ = io.WriteString(w, "{}")
			})
			if _, err := remote.Status(ctx); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
}

// slowContent takes a second over each read.
type slowContent struct{ reads int }

func (c *slowContent) Read(p []byte) (int, error) {
	time.Sleep(time.Second)
	c.reads++
	return len(p), nil
}

func TestPostFileReadsNothingOnceItHasReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, remote := pipedRemote(t, true, func(w http.ResponseWriter, r *http.Request, _ func()) {
			must(io.CopyN(io.Discard, r.Body, 1))
			conn, _, _ := http.NewResponseController(w).Hijack()
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			time.Sleep(time.Second / 2)
			must(io.WriteString(conn, "HTTP/1.1 500 Failed\r\nContent-Length: 0\r\n\r\n"))
		})
		content := new(slowContent)
		_, err := remote.PostFile(ctx, Outgoing{Key: "key"}, Attachment{"minutes", 1 << 20}, content)
		reads := content.reads
		if time.Sleep(time.Minute); err == nil || content.reads != reads {
			t.Errorf("%d reads ended after PostFile gave %v", content.reads-reads, err)
		}
	})
}
