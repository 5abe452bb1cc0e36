package tcp

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func wrappedPair(t *testing.T) (near, far *Conn) {
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	near = Wrap(testkit.Must(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))))
	far = Wrap(testkit.Must(listener.AcceptTCP()))
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func TestConnCarriesMoreThanItsBuffersHold(t *testing.T) {
	near, far := wrappedPair(t)
	sent := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		if n, err := near.Write(sent); n == len(sent) && err == nil {
			_ = near.CloseWrite()
		} else {
			_ = near.Close()
		}
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes, %v", len(got), err)
	}
}

func TestConnTellsDeadlinesResetsAndCloseFromAnEnd(t *testing.T) {
	near, far := wrappedPair(t)
	b := make([]byte, 64<<20)
	_ = near.SetDeadline(time.Now().Add(50 * time.Millisecond))
	if n, err := near.Write(b); n == len(b) || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a write that nobody reads: %d, %v", n, err)
	}
	if _, err := near.Read(b); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a late read: %v", err)
	}
	_, _, _ = near.SetDeadline(time.Time{}), far.SetLinger(0), far.Close()
	if _, err := near.Read(b); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("a read after a reset: %v", err)
	}
	if _, err := near.Write(b); err == nil {
		t.Error("a write after a reset succeeded")
	}
	if _, err := far.Read(b); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after Close: %v", err)
	}
}
