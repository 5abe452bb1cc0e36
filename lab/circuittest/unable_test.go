package circuittest

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

var exitsOwnFaults = map[string]error{
	"ports":    os.NewSyscallError("connect", syscall.EADDRNOTAVAIL),
	"files":    os.NewSyscallError("socket", syscall.EMFILE),
	"buffers":  os.NewSyscallError("socket", syscall.ENOBUFS),
	"line":     os.NewSyscallError("connect", syscall.ENETDOWN),
	"resolver": &net.DNSError{IsTimeout: true},
}

// failingExits returns a network of three exits, whose first so many dials between them fail after a time.
func failingExits(failures int32, after time.Duration, fault error) (specs []Spec, dials *atomic.Int32) {
	dials = new(atomic.Int32)
	exit := Spec{Side: consensus.Exit, Mbit: 20, BeforeDial: func() error {
		if dials.Add(1) > failures {
			return nil
		}
		time.Sleep(after)
		return fault
	}}
	specs = Standard(20, 2)
	specs[1] = exit
	return spread(append(specs, exit, exit)), dials
}

func exitsThatWereUnable(n *Network) (count int32) {
	for _, node := range n.Nodes {
		count += int32(min(node.Stats().Refusals.Unable, 1))
	}
	return count
}

func TestADialGoesOnToAnotherExitIfItsOwnIsUnable(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, fault error, failures int32, after time.Duration, size int) {
		specs, _ := failingExits(failures, after, fault)
		Simulate(t, specs, func(t *testing.T, n *Network) {
			s, _ := n.newSession()
			conn, sent := dial(t, s, n.Host(func(c net.Conn) {
				request, _ := io.ReadAll(c)
				_, _ = c.Write(request)
			})), make([]byte, size)
			rand.Read(sent)
			testkit.Must(conn.Write(sent))
			testkit.Must(0, conn.CloseWrite())
			if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, sent) {
				t.Fatalf("%d of %d bytes came back: %v", len(got), size, err)
			}
			if unable := exitsThatWereUnable(n); unable != failures || n.Node(conn.Path().Exit.ID).Stats().Refusals.Unable > 0 {
				t.Errorf("%d exits were unable, and the dial has not left them all", unable)
			}
		})
	}
	for name, fault := range exitsOwnFaults {
		t.Run(name, func(t *testing.T) { play(t, fault, 1, 0, 300) })
	}
	t.Run("two in a row", func(t *testing.T) { play(t, exitsOwnFaults["ports"], 2, 0, 0) })
	t.Run("after it took the data", func(t *testing.T) { play(t, exitsOwnFaults["resolver"], 1, 10*time.Second, 40_000) })
}

func TestADialBlamesItsDestinationOnlyForItsOwnFaults(t *testing.T) {
	t.Parallel()
	for fault, want := range map[error]reason.Code{
		exitsOwnFaults["ports"]: reason.ExitUnable, exitsOwnFaults["resolver"]: reason.ExitUnable,
		syscall.ECONNREFUSED: reason.Unreachable, &net.DNSError{IsNotFound: true}: reason.Unreachable,
	} {
		specs, dials := failingExits(100, 0, fault)
		Simulate(t, specs, func(t *testing.T, n *Network) {
			s, _ := n.newSession()
			conn, began := dial(t, s, n.Host(echoStream)), time.Now()
			_, _ = conn.Write([]byte("early"))
			err := conn.Established(t.Context())
			if !errors.Is(err, want) || conn.MayDeliver() || dials.Load() > 6 || time.Since(began) > 16*time.Second {
				t.Errorf("%v: got %v after %v and %d tries", fault, err, time.Since(began), dials.Load())
			}
		})
	}
}

func TestAStreamLeavesAnExitThatIsUnable(t *testing.T) {
	t.Parallel()
	specs, _ := failingExits(1, 0, exitsOwnFaults["ports"])
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		address := n.Host(echoStream)
		first := connect(t, s, address)
		if _, err := first.Read(make([]byte, 1)); !errors.Is(err, reason.ExitUnable) {
			t.Fatalf("got %v", err)
		}
		second := connect(t, s, address)
		if err := second.Established(t.Context()); err != nil || second.Path().Exit.ID == first.Path().Exit.ID {
			t.Errorf("got %v, or the same exit", err)
		}
	})
}
