package relay

import (
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/lab/exact"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/transport/tcp"
)

func TestAPausedDownloadTakesAllThatItWasOffered(t *testing.T) {
	pauseDownload(t, 30*time.Second, func(*socketBudget) {})
}

// pauseDownload lets a download's grant fall after a rest, and then its client pause. The destination should meet a closed window, and have nothing to resend.
func pauseDownload(t *testing.T, patience time.Duration, meanwhile func(*socketBudget)) {
	exact.NeedsRealTime()
	setting, _ := os.ReadFile("/proc/sys/net/core/rmem_max")
	if most, _ := strconv.Atoi(strings.TrimSpace(string(setting))); most < 4<<20 {
		t.Skip("net.core.rmem_max is not known to allow large buffers")
	}
	const first = 32 << 20
	resume, sender := make(chan struct{}), make(chan kernelConn, 1)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		sender <- kernelConn{tcp.Wrap(conn)}
		_, _ = conn.Write(make([]byte, first))
		<-resume
		_, _ = conn.Write(make([]byte, first))
	})
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error { return tcp.Limit(socket) }}
	kernel := kernelConn{tcp.Wrap(testkit.Must(dialer.Dial("tcp", address)).(*net.TCPConn))}
	conn := kernel.budgeted(kernel, new(socketBudget))
	defer conn.Close()
	var w receiveWindow
	budget, _ := newSocketBudgets(1 << 30)
	w.start(conn, budget)
	w.follow(conn, time.Second, 1<<20, false, 500e6)
	testkit.Must(io.CopyN(io.Discard, conn, first))
	w.follow(conn, time.Minute, 4*tcpSegment, true, 1e3)
	close(resume)
	meanwhile(budget)
	destination := <-sender
	for limit := time.Now().Add(patience); ; {
		time.Sleep(time.Second)
		info := destination.info()
		if info.Unacked == 0 {
			return
		} else if time.Now().After(limit) {
			t.Fatalf("the exit has dropped %d segments that its window had let in", info.Unacked)
		}
		w.pause(conn, 2*time.Minute)
	}
}
