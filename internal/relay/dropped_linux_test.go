package relay

import (
	"errors"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/exact"
	"lanternpost/internal/transport/tcp"
)

func TestAPausedDownloadTakesAllThatItWasOffered(t *testing.T) {
	pauseDownload(t, 30*time.Second, func(*socketBudget) {})
}

// A little room is enough for a destination that has only a segment or two to resend.
func TestAPausedDownloadMakesProgressAtAnExitThatIsShortOfMemory(t *testing.T) {
	destination, sweep := stalledDownload(t, func(b *socketBudget) {
		for range 1000 {
			(&claim{budget: b}).resize(b.size, 0)
		}
	})
	time.Sleep(time.Second)
	stalledAt := destination.info().Bytes_acked
	for limit := time.Now().Add(time.Minute); destination.info().Unacked > 0 && destination.info().Bytes_acked == stalledAt; sweep() {
		if time.Sleep(200 * time.Millisecond); time.Now().After(limit) {
			t.Fatal("the destination resends in vain")
		}
	}
}

// pauseDownload checks that a stalled download's destination meets a closed window, and has nothing to resend.
func pauseDownload(t *testing.T, patience time.Duration, meanwhile func(*socketBudget)) {
	destination, sweep := stalledDownload(t, meanwhile)
	for limit := time.Now().Add(patience); ; sweep() {
		time.Sleep(time.Second)
		if info := destination.info(); info.Unacked == 0 {
			return
		} else if time.Now().After(limit) {
			t.Fatalf("the exit has dropped %d segments that its window had let in", info.Unacked)
		}
	}
}

// stalledDownload lets a download's grant fall after a rest, and then its client pause.
func stalledDownload(t *testing.T, meanwhile func(*socketBudget)) (destination kernelConn, sweep func()) {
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
	t.Cleanup(func() { _ = conn.Close() })
	var w receiveWindow
	budget, _ := newSocketBudgets(1 << 30)
	w.start(conn, budget)
	w.follow(conn, time.Second, 1<<20, false, 500e6)
	testkit.Must(io.CopyN(io.Discard, conn, first))
	w.follow(conn, time.Minute, 4*tcpSegment, true, 1e3)
	close(resume)
	meanwhile(budget)
	return <-sender, func() { w.pause(conn, 2*time.Minute) }
}

func TestAnnouncingRoomDoesNotHideAReset(t *testing.T) {
	exact.NeedsRealTime()
	dialled := make(chan struct{})
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		<-dialled
		_ = conn.SetLinger(0)
		_ = conn.Close()
	})
	kernel := kernelConn{tcp.Wrap(testkit.Must(net.Dial("tcp", address)).(*net.TCPConn))}
	t.Cleanup(func() { _ = kernel.Close() })
	close(dialled)
	testkit.Eventually(t, "the reset", func() bool { return kernel.info().State == unix.BPF_TCP_CLOSE })
	(&budgetedConn{kernel: kernel}).announceRoom()
	if _, err := kernel.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the read gives %v", err)
	}
}

func TestAnnouncedRoomIsUsedBeforeTheNextProbe(t *testing.T) {
	exact.NeedsRealTime()
	sender := make(chan kernelConn, 1)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		sender <- kernelConn{tcp.Wrap(conn)}
		_, _ = conn.Write(make([]byte, 32<<20))
	})
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error { return tcp.Limit(socket) }}
	kernel := kernelConn{tcp.Wrap(testkit.Must(dialer.Dial("tcp", address)).(*net.TCPConn))}
	conn, destination := kernel.budgeted(kernel, new(socketBudget)), <-sender
	t.Cleanup(func() { _ = conn.Close() })
	testkit.Eventually(t, "probes that are seconds apart", func() bool { return destination.info().Backoff >= 4 })
	before := destination.info().Bytes_acked
	testkit.Must(0, conn.SetReadBuffer(int(before)+100<<10))
	conn.SetReceiveWindow(3 * tcpSegment)
	(&budgetedConn{kernel: kernel}).announceRoom()
	if time.Sleep(time.Second); destination.info().Bytes_acked == before {
		t.Errorf("the destination has not heard of the room after %d bytes", before)
	}
}
