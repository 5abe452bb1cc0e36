package socks

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/tcp"
)

// Linux would give up on a closed socket's last bytes after five minutes.
func TestTheEndWaitsForAProgramThatHasPaused(t *testing.T) {
	const size = 150_000
	written, ended := make(chan struct{}), make(chan error, 1)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		_ = conn.SetWriteBuffer(size)
		local := &programConn{Conn: tcp.Wrap(conn)}
		_, _ = local.Write(make([]byte, size))
		close(written)
		ended <- local.CloseWrite()
	})
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10) })
	}}
	program := testkit.Must(dialer.Dial("tcp", address))
	defer program.Close()
	_ = program.SetDeadline(time.Now().Add(testkit.Patience))
	<-written
	select {
	case err := <-ended:
		t.Fatalf("the proxy is done with bytes unsent: %v", err)
	case <-time.After(300 * time.Millisecond):
	}
	if n, err := io.Copy(io.Discard, program); n != size || err != nil || <-ended != nil {
		t.Errorf("got %d bytes, %v", n, err)
	}
}
