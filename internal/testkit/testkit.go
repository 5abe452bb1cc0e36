// Package testkit has what the tests of the client, the proxy and the relay daemon share.
package testkit

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"io"
	"net"
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"lanternpost/internal/base/accept"
)

// Patience bounds a wait for something that should happen, on a busy machine too.
const Patience = time.Minute

// Context ends with the test, or after Patience.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// WhileAdvancing is Context for a test of many steps, which a busy machine slows. It ends once no step has been reported
// for half of Patience. LANTERNPOST_TEST_ALONE says that the machine is not busy, and keeps Patience for the whole too.
func WhileAdvancing(t testing.TB) (_ context.Context, advanced func()) {
	ctx := t.Context()
	if os.Getenv("LANTERNPOST_TEST_ALONE") != "" {
		ctx = Context(t)
	}
	ctx, cancel := context.WithCancel(ctx)
	stall := time.AfterFunc(Patience/2, cancel)
	t.Cleanup(func() { stall.Stop() })
	return ctx, func() { stall.Reset(Patience / 2) }
}

// MostlyWaits is for the TestMain of a package whose tests spend their time waiting, so that more of them fit than there are cores.
func MostlyWaits() { Must(0, flag.Set("test.parallel", "6")) }

// OftenWaits is MostlyWaits for a package that also computes, so that it takes neither its ten minutes on two cores nor fewer threads on many.
func OftenWaits() { Must(0, flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), 4)))) }

// Must panics on an error that no test expects.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Eventually waits until done holds.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for limit := time.Now().Add(Patience); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatalf("timed out waiting for %s", what)
		}
	}
}

// Serve runs a TCP server on loopback until the test ends, and returns its address.
func Serve(t testing.TB, handle func(*net.TCPConn)) string {
	listener := Must(net.Listen("tcp", "127.0.0.1:0"))
	Daemon(t, func(ctx context.Context) error {
		return accept.Serve(ctx, listener, func(c net.Conn) { handle(c.(*net.TCPConn)) })
	})
	return listener.Addr().String()
}

// Echo is a handler for Serve.
func Echo(conn *net.TCPConn) { _, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}) }

// UnusedAddress is a loopback address on which nothing listens.
func UnusedAddress() string { return ServerAddress() }

// Random returns fresh bytes.
func Random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// CheckEcho sends size bytes to an Echo, and fails the test unless they come back.
func CheckEcho(t testing.TB, conn net.Conn, size int) {
	t.Helper()
	sent, got := Random(size), make([]byte, size)
	_ = conn.SetDeadline(time.Now().Add(Patience))
	written := make(chan struct{})
	go func() {
		defer close(written)
		_, _ = conn.Write(sent) // a failure shows in the read
	}()
	if n, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("echo of %d bytes: read %d, equal: %v, error: %v", size, n, bytes.Equal(got, sent), err)
	}
	<-written
}

// NewKey returns the key of a new letter.
func NewKey() string { return rand.Text() }
