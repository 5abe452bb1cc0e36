package relay

import (
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/lab/testkit"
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
