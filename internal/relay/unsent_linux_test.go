package relay

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/tcp"
)

func dialBudgeted(address string, budget *socketBudget) (kernelConn, TCPConn) {
	kernel := kernelConn{tcp.Wrap(testkit.Must(net.Dial("tcp", address)).(*net.TCPConn))}
	return kernel, kernel.budgeted(kernel, budget)
}

func TestAPausedUploadKeepsToItsClaimAndArrivesWhole(t *testing.T) {
	t.Parallel()
	resume, taken, sent := make(chan struct{}), make(chan []byte, 1), make([]byte, 2<<20)
	rand.Read(sent)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		<-resume
		all, _ := io.ReadAll(conn)
		taken <- all
	})
	_, budget := newSocketBudgets(4 << 20)
	kernel, conn := dialBudgeted(address, budget)
	defer conn.Close()
	time.AfterFunc(time.Second, func() {
		if held := kernel.unacknowledged(); held > budget.size {
			t.Errorf("the kernel holds %d bytes", held)
		}
		close(resume)
	})
	if n, err := conn.Write(sent); n != len(sent) || err != nil || conn.CloseWrite() != nil || !bytes.Equal(<-taken, sent) {
		t.Fatal("the upload was cut short or changed:", n, err)
	}
	whole, other := (&claim{budget: &socketBudget{least: budget.least, size: budget.size}}).most(), claim{budget: budget}
	for limit := time.Now().Add(time.Minute); other.most() != whole; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("the claim did not come back")
		}
	}
}

func TestAResetFailsAnUploadThatWaitsForItsClaim(t *testing.T) {
	t.Parallel()
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		time.Sleep(300 * time.Millisecond)
		_ = conn.SetLinger(0)
		_ = conn.Close()
	})
	_, budget := newSocketBudgets(0)
	_, conn := dialBudgeted(address, budget)
	defer conn.Close()
	_, wrote := conn.Write(make([]byte, 64<<20))
	if _, err := conn.Read(make([]byte, 1)); wrote == nil || err == nil || errors.Is(err, io.EOF) {
		t.Errorf("the write gave %v, and the read %v", wrote, err)
	}
}
