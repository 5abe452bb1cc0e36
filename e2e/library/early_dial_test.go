package library_test

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
	"lanternpost/lanterntest"
)

type deafSocket struct {
	udp.Socket
	deaf *atomic.Bool
}

func (s deafSocket) Read(batch []udp.Datagram) (int, error) {
	for {
		if n, err := s.Socket.Read(batch); err != nil || n == 0 || !s.deaf.Load() {
			return n, err
		}
	}
}

func TestAFailedEarlyDialSaysWhetherItsBytesMayHaveArrived(t *testing.T) {
	t.Parallel()
	var r radio
	// On a consensus that has run out, a dial holds its bytes back, and rightly says that none has left.
	network := testkit.Must(lanterntest.Start(testkit.Context(t), lanterntest.Options{}))
	t.Cleanup(func() { _ = network.Close() })
	cfg := network.Config
	r.attach(&cfg)
	var deaf atomic.Bool
	wrap := rig.Of(&cfg).WrapSocket
	rig.Of(&cfg).WrapSocket = func(socket udp.Socket) udp.Socket { return deafSocket{wrap(socket), &deaf} }
	c, ctx := testkit.Must(lanternpost.New(cfg)), testkit.Context(t)
	t.Cleanup(func() { _ = c.Close() })
	dial := func(address, early string) *lanternpost.Conn {
		conn := testkit.Must(c.DialEarly(ctx, address))
		t.Cleanup(conn.Abort)
		_, _ = conn.Write([]byte(early)) // a failure shows again
		return conn
	}
	check := func(name string, err, kind error, may bool) {
		if !errors.Is(err, kind) || errors.Is(err, lanternpost.ErrMayHaveArrived) != may {
			t.Errorf("%s: %v", name, err)
		}
	}

	// Bytes that are written to a silent line need not leave, so the line goes only once some have arrived.
	var written *lanternpost.Conn
	var address string
	r.noTCP.Store(true)
	testkit.Eventually(t, "bytes to arrive unanswered", func() bool {
		deaf.Store(false)
		check("the exit has refused", dial(testkit.UnusedAddress(), "pay").Established(ctx), lanternpost.ErrExitsCannotConnect, false)
		arriving, arrive := context.WithTimeout(ctx, 2*time.Second)
		defer arrive()
		address = testkit.Serve(t, func(conn *net.TCPConn) {
			if n, _ := conn.Read(make([]byte, 1)); n > 0 {
				arrive()
			}
		})
		deaf.Store(true)
		written = dial(address, "pay")
		<-arriving.Done()
		return errors.Is(arriving.Err(), context.Canceled)
	})
	r.noUDP.Store(true)
	empty := dial(address, "")
	impatient := dial(address, "pay")
	brief, cancel := context.WithTimeout(ctx, time.Millisecond)
	defer cancel()
	check("a context", impatient.Established(brief), context.DeadlineExceeded, true)
	_ = impatient.SetReadDeadline(time.Now())
	_, err := impatient.Read(make([]byte, 1))
	check("a deadline", err, os.ErrDeadlineExceeded, true)
	if timeout, ok := err.(net.Error); !ok || !timeout.Timeout() { //nolint:errorlint // as many programs ask
		t.Errorf("%v is no timeout", err)
	}
	check("no answer", written.Established(ctx), lanternpost.ErrPathLost, true)
	check("nothing was written", empty.Established(ctx), lanternpost.ErrPathLost, false)
	_, err = written.Read(make([]byte, 1))
	check("a read", err, lanternpost.ErrPathLost, true)
	_, err = written.Write([]byte("more"))
	check("a write", err, lanternpost.ErrPathLost, true)
}

// An app that only reads cannot see that the exit has connected.
func TestAnEarlyDialThatBreaksBeforeAnyAnswerMayHaveArrived(t *testing.T) {
	t.Parallel()
	c, ctx := newClient(t, func(*lanternpost.Config) {}), testkit.Context(t)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		_, _ = conn.Read(make([]byte, 1))
		time.Sleep(200 * time.Millisecond)
		_ = conn.SetLinger(0)
	})
	conn := testkit.Must(c.DialEarly(ctx, address))
	defer conn.Abort()
	testkit.Must(conn.Write([]byte("pay")))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, lanternpost.ErrReset) || !errors.Is(err, lanternpost.ErrMayHaveArrived) {
		t.Error(err)
	}
}

func TestAnEarlyDialMayDeliverWhileItsWriteIsBlocked(t *testing.T) {
	t.Parallel()
	var r radio
	c, ctx, address := newClient(t, r.attach), testkit.Context(t), testkit.Serve(t, testkit.Echo)
	testkit.Must(0, c.WaitDirectory(ctx))
	r.noTCP.Store(true)
	r.noUDP.Store(true)
	conn := testkit.Must(c.DialEarly(ctx, address))
	defer conn.Abort()
	go func() { _, _ = conn.Write(make([]byte, 4<<20)) }()
	testkit.Eventually(t, "the error to say so", func() bool {
		brief, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
		defer cancel()
		err := conn.Established(brief)
		return errors.Is(err, context.DeadlineExceeded) && errors.Is(err, lanternpost.ErrMayHaveArrived)
	})
}
