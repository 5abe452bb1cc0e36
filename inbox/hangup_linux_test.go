package inbox

import (
	"crypto/tls"
	"io"
	"net"
	"syscall"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// Nothing reads the caller's closing alert, as in a process that has hung.
func TestACallerInTLSIsSeenToHangUp(t *testing.T) {
	t.Parallel()
	identity := keys.Generate()
	listener := must(tls.Listen("tcp", "127.0.0.1:0", must(message.ServerTLS(identity))))
	defer listener.Close()
	raw, callers := must(net.Dial("tcp", listener.Addr().String())), make(chan net.Conn)
	go func() {
		caller := must(message.Handshake(t.Context(), raw, identity.ID()))
		must(caller.Write([]byte("a request")))
		callers <- caller
	}()
	served := must(listener.Accept()).(*tls.Conn)
	defer served.Close()
	check(served.Handshake())
	if caller := <-callers; hasHungUp(served) {
		t.Fatal("a caller that waits has hung up")
	} else {
		check(caller.Close())
	}
	testkit.Eventually(t, "the hang-up", func() bool { return hasHungUp(served) })
}

// A full window stands for a line that is cut.
func TestARemoteSendsNothingMoreOnceItHasClosed(t *testing.T) {
	t.Parallel()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	caller := must(NewRemote("", "").transport.DialContext(t.Context(), "tcp", listener.Addr().String())).(*net.TCPConn)
	served := must(listener.Accept())
	defer served.Close()
	written := 0
	check(must(caller.SyscallConn()).Control(func(socket uintptr) {
		for n := 0; n >= 0; n, _ = syscall.Write(int(socket), make([]byte, 1<<20)) {
			written += n
		}
	}))
	check(caller.Close())
	if got, _ := io.Copy(io.Discard, served); got == int64(written) {
		t.Errorf("all %d bytes came", got)
	}
}
