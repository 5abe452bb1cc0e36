package library_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/base/accept"
	"lanternpost/internal/testkit"
)

// watchEnd serves one connection. It reads nothing until told, and then reports how the connection ended.
func watchEnd(t *testing.T) (address string, accepted <-chan struct{}, end func() error) {
	connected, read, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	var served atomic.Bool
	listener := testkit.Must(net.Listen("tcp", testkit.ServerAddress())) // which no other test's client is still dialling
	serve := func(conn net.Conn) {
		if served.Swap(true) {
			return
		}
		close(connected)
		select {
		case <-read:
		case <-t.Context().Done():
		}
		_ = conn.SetDeadline(time.Now().Add(testkit.Patience))
		_, err := io.Copy(io.Discard, conn)
		ended <- err
	}
	testkit.Daemon(t, func(ctx context.Context) error { return accept.Serve(ctx, listener, serve) })
	return listener.Addr().String(), connected, func() error {
		close(read)
		return <-ended
	}
}

func TestAClientThatIsClosedInMidDialResetsTheDestination(t *testing.T) {
	t.Parallel()
	address, accepted, end := watchEnd(t)
	c := sharedNetwork(t).NewClient(t)
	testkit.Must(c.DialEarly(testkit.Context(t), address)) // as DialContext does before it waits
	<-accepted
	_ = c.Close()
	if err := end(); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the destination saw %v", err)
	}
}

func TestAClientThatIsClosedInMidWriteResetsTheDestination(t *testing.T) {
	t.Parallel()
	c := sharedNetwork(t).NewClient(t)
	child, ended := c.Isolate(), make(chan error, 1)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		_, _ = conn.Read(make([]byte, 1))
		_ = child.Close()
		_ = conn.SetDeadline(time.Now().Add(testkit.Patience))
		_, err := io.Copy(io.Discard, conn)
		ended <- err
	})
	conn := testkit.Must(child.DialContext(testkit.Context(t), "tcp", address))
	if _, err := conn.Write(make([]byte, 64<<20)); !errors.Is(err, lanternpost.ErrClosed) {
		t.Errorf("the write returned %v", err)
	}
	_ = conn.Close()
	if err := <-ended; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the destination saw %v", err)
	}
}

func TestAClosedClientEndsCleanlyOnlyWhatItsAppHasEnded(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(*lanternpost.Conn) error{
		"established": func(conn *lanternpost.Conn) error { return conn.Established(testkit.Context(t)) },
		"half-closed": (*lanternpost.Conn).CloseWrite,
		"closed": func(conn *lanternpost.Conn) error {
			return errors.Join(conn.Established(testkit.Context(t)), conn.Close())
		},
		"written to": func(conn *lanternpost.Conn) error { _, err := conn.Write([]byte("x")); return err },
	} {
		address, accepted, end := watchEnd(t)
		c := sharedNetwork(t).NewClient(t)
		child := c.Isolate()
		if err := use(testkit.Must(child.DialEarly(testkit.Context(t), address))); err != nil {
			t.Fatal(err)
		}
		<-accepted
		_ = child.Close()
		var want error
		if !strings.HasSuffix(name, "closed") {
			want = syscall.ECONNRESET
		}
		if err := end(); !errors.Is(err, want) {
			t.Errorf("%s: the destination saw %v", name, err)
		}
	}
}

func TestACopyThatIsCutBetweenTwoWritesDoesNotLookWhole(t *testing.T) {
	t.Parallel()
	address, accepted, end := watchEnd(t)
	c := sharedNetwork(t).NewClient(t).Isolate()
	conn := testkit.Must(c.DialContext(testkit.Context(t), "tcp", address))
	testkit.Must(conn.Write([]byte("the first half")))
	<-accepted
	_ = c.Close()
	_, refused := conn.Write([]byte("the second half"))
	if err := end(); !errors.Is(err, syscall.ECONNRESET) || refused == nil {
		t.Errorf("the destination saw %v, and the second write returned %v", err, refused)
	}
}

func TestAClosedClientsResetWaitsForWhatWasWritten(t *testing.T) {
	t.Parallel()
	address, accepted, end := watchEnd(t)
	c := sharedNetwork(t).NewClient(t).Isolate()
	testkit.Must(testkit.Must(c.DialEarly(testkit.Context(t), address)).Write([]byte("the first half")))
	_ = c.Close()
	<-accepted
	if err := end(); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the destination saw %v", err)
	}
}

// As with TCP, the count is exact and the end is clean. A reset could destroy what earlier writes had reported as written.
func TestAWriteThatCloseCutsShortCountsWhatArrives(t *testing.T) {
	t.Parallel()
	begun, closed, arrived := make(chan struct{}), make(chan struct{}), make(chan int64, 1)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		first, _ := conn.Read(make([]byte, 1))
		close(begun)
		<-closed
		_ = conn.SetDeadline(time.Now().Add(testkit.Patience))
		rest, err := io.Copy(io.Discard, conn)
		if err != nil {
			t.Errorf("the destination saw %v", err)
		}
		arrived <- int64(first) + rest
	})
	conn := testkit.Must(sharedNetwork(t).NewClient(t).DialContext(testkit.Context(t), "tcp", address))
	go func() {
		<-begun
		_ = conn.Close()
		close(closed)
	}()
	n, err := conn.Write(make([]byte, 64<<20))
	if got := <-arrived; !errors.Is(err, lanternpost.ErrClosed) || got != int64(n) {
		t.Errorf("the write returned %d and %v, and %d bytes arrived", n, err, got)
	}
}
