package circuittest

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/lab/memnet"
)

func TestExitRefusesPrivateAddressesByDefault(t *testing.T) {
	t.Parallel()
	specs := Standard(20, 1)
	specs[1].PublicOnly = true
	n := Start(t, specs)
	s, _ := n.newSession()
	address := n.Serve(func(*net.TCPConn) { t.Error("the exit connected") })
	for _, address := range []string{address, strings.Replace(address, "127.0.0.1", "localhost", 1)} {
		if err := dial(t, s, address).Established(t.Context()); !errors.Is(err, reason.NotAllowed) {
			t.Errorf("%s: got %v, want %v", address, err, reason.NotAllowed)
		}
	}
}

func TestExitThatStopsCannotPassOffHalfAStreamAsWhole(t *testing.T) {
	t.Parallel()
	const size = 1_000_000
	n := Start(t, Standard(100, 1))
	s, _ := n.newSession()
	stopped, outcome := make(chan struct{}), make(chan error)
	conn := dial(t, s, n.Serve(func(c *net.TCPConn) {
		<-stopped
		count, err := io.Copy(io.Discard, c)
		if err == nil && count < size {
			t.Errorf("the stream ended cleanly after %d bytes", count)
		}
		outcome <- err
	}))
	_, _ = conn.Write(randomBytes(size))
	_ = conn.Close()
	eventually(t, "the exit has it all", func() bool { return conn.Err() != nil })
	n.Nodes[1].stop()
	close(stopped)
	t.Log(<-outcome)
}

func TestFullExitRefusesNewCircuitsAndKeepsOldOnes(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(50, 1))
	specs[1].Memory = 4 << 20
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		address := n.Host(echoStream)
		var open []*client.Conn
		var refusal error
		for refusal == nil && len(open) < 1000 {
			conn := dial(t, s, address)
			if refusal = conn.Established(t.Context()); refusal == nil {
				open = append(open, conn)
			}
		}
		if why, ok := errors.AsType[*reason.Error](refusal); !ok || why.Code != reason.Overloaded || why.RetryAfter <= 0 || len(open) == 0 {
			t.Fatalf("after %d circuits: %v", len(open), refusal)
		}
		for _, conn := range open {
			echo(t, conn, 3000, nil)
			_ = conn.Close()
		}
		n.dialHosted(t)
	})
}

func TestDeadlineInterruptsAndLosesNothing(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(50, 1)), func(t *testing.T, n *Network) {
		conn, sent := n.dialHosted(t), randomBytes(30_000_000) // more than all buffers on the way hold
		_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
		written, writeErr := conn.Write(sent) // nothing reads the echo, so it blocks
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		got, readErr := io.ReadAll(conn)
		if !errors.Is(writeErr, os.ErrDeadlineExceeded) || !errors.Is(readErr, os.ErrDeadlineExceeded) || string(got) != string(sent[:written]) {
			t.Errorf("wrote %d bytes, %v; read %d, %v", written, writeErr, len(got), readErr)
		}
		_ = conn.SetDeadline(time.Time{})
		echo(t, conn, 1000, nil)
	})
}

func TestExitsOwnReasonBeatsLateLegs(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[1].PublicOnly = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		// The first leg to reach the exit is the last to come back.
		n.Wire.Filter(func(p memnet.Packet) bool {
			if p.From == n.Nodes[2].Listed.Addr && p.To == n.Nodes[0].Listed.Addr && p.Data[0]&0xf == 3 {
				time.AfterFunc(100*time.Millisecond, func() { n.Wire.Inject(p) })
				return false
			}
			return true
		})
		s, _ := n.newSession()
		if err := dial(t, s, n.Host(echoStream)).Established(t.Context()); !errors.Is(err, reason.NotAllowed) {
			t.Errorf("got %v, want %v", err, reason.NotAllowed)
		}
	})
}
