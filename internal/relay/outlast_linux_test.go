package relay

import (
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/tcp"
)

func TestADestinationMayPauseForLongerThanAnOutage(t *testing.T) {
	t.Parallel()
	const outage, size = 2 * time.Second, 20 << 20
	taken := make(chan int64, 1)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		time.Sleep(3 * outage)
		n, _ := io.Copy(io.Discard, conn)
		taken <- n
	})
	conn := kernelConn{tcp.Wrap(testkit.Must(net.Dial("tcp", address)).(*net.TCPConn))}.outlasting(outage)
	defer conn.Close()
	if _, err := conn.Write(make([]byte, size)); err != nil {
		t.Fatal(err)
	}
	if err := conn.CloseWrite(); err != nil || <-taken != size {
		t.Error("the upload was cut short", err)
	}
}

func TestAnUploadEndsOnlyOnceTheKernelHasSentItAll(t *testing.T) {
	t.Parallel()
	resume, taken := make(chan struct{}), make(chan int64, 1)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		_ = conn.CloseWrite()
		<-resume
		n, _ := io.Copy(io.Discard, conn)
		taken <- n
	})
	kernel := kernelConn{tcp.Wrap(testkit.Must(net.Dial("tcp", address)).(*net.TCPConn))}
	conn := kernel.outlasting(time.Minute)
	defer conn.Close()
	_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
	written, _ := conn.Write(make([]byte, 64<<20))
	_ = conn.SetWriteDeadline(time.Time{})
	time.AfterFunc(time.Second, func() { close(resume) })
	testkit.Must(0, conn.CloseWrite())
	if left := kernel.info().Notsent_bytes; left > 1 { // the end counts as one
		t.Errorf("it ended with %d bytes left", left)
	}
	if got := <-taken; got != int64(written) {
		t.Errorf("the destination got %d of %d bytes", got, written)
	}
}
