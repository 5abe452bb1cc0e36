//go:build unix

package tcp

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"lanternpost/internal/testkit"
)

func TestAResetThatAWriteMetIsNoCleanEndForTheReader(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := Wrap(testkit.Must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn))
	defer conn.Close()
	peer := testkit.Must(listener.Accept()).(*net.TCPConn)
	testkit.Must(0, errors.Join(peer.SetLinger(0), peer.Close()))
	for err := error(nil); err == nil; {
		_, err = conn.Write([]byte("x"))
	}
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the read gave %v", err)
	}
}

func TestAResetThatACopyMetIsNoCleanEndForTheReader(t *testing.T) {
	near, far := wrappedPair(t)
	testkit.Must(0, errors.Join(far.SetLinger(0), far.Close()))
	_, _ = io.Copy(near, rand.Reader)
	if _, err := io.Copy(io.Discard, near); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the read gave %v", err)
	}
}
