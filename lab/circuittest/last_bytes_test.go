package circuittest

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/testkit"
	"lanternpost/lab/memnet"
)

// slowReader is a destination that answers each read, and gives up at its first error.
type slowReader struct {
	pause, gap time.Duration // before the first read, and between reads
	answer     int           // bytes
	greeting   int           // bytes that it writes after the pause, before it reads
}

func (r slowReader) host(n *Network) (address string, taken chan int) {
	taken = make(chan int, 1)
	return n.Host(func(c net.Conn) {
		total, buffer, answer := 0, make([]byte, 16<<10), make([]byte, r.answer)
		time.Sleep(r.pause)
		_, _ = c.Write(make([]byte, r.greeting))
		for err := error(nil); err == nil; time.Sleep(r.gap) {
			var count int
			if count, err = c.Read(buffer); err == nil {
				_, err = c.Write(answer)
			}
			total += count
		}
		taken <- total
	}), taken
}

func TestCloseDeliversHoweverTheDestinationReads(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		slowReader
		size int
	}{
		"it answers each read":       {slowReader{gap: 10 * time.Millisecond, answer: 2}, 1_000_000},
		"it answers much":            {slowReader{gap: 10 * time.Millisecond, answer: 1 << 20}, 300_000},
		"it pauses":                  {slowReader{pause: 12 * time.Minute, answer: 2}, 4_300_000},
		"it pauses and answers much": {slowReader{pause: 12 * time.Minute, greeting: 20 << 20}, 9_000_000},
		"it takes longer than hours": {slowReader{gap: 2 * time.Minute}, 4_500_000},
	} {
		t.Run(name, func(t *testing.T) { test.getsAllBeforeClose(t, test.size) })
	}
}

func (r slowReader) getsAllBeforeClose(t *testing.T, size int) {
	t.Parallel()
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		address, taken := r.host(n)
		conn := dial(t, s, address)
		_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
		written, _ := conn.Write(make([]byte, size))
		_ = conn.Close()
		if got := <-taken; got != written {
			t.Errorf("the destination got %d of %d bytes", got, written)
		}
		n.awaitEmpty(t)
	})
}

func TestAnExitSoonStopsADownloadThatWasClosed(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		stopped := make(chan struct{})
		conn := dial(t, s, n.Host(func(c net.Conn) {
			defer close(stopped)
			for err, piece := error(nil), make([]byte, 32<<10); err == nil; {
				_, err = c.Write(piece)
			}
		}))
		testkit.Must(io.WriteString(conn, "GET"))
		testkit.Must(io.CopyN(io.Discard, conn, 100_000))
		closedAt := time.Now()
		_ = conn.Close()
		if <-stopped; time.Since(closedAt) > 2*time.Second {
			t.Errorf("it went on for %v", time.Since(closedAt))
		}
	})
}

func TestADrainingExitDeliversAClosedCircuitsLastBytes(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		address, taken := slowReader{gap: 100 * time.Millisecond, answer: 2}.host(n)
		conn := dial(t, s, address)
		written := testkit.Must(conn.Write(make([]byte, 600_000)))
		_ = conn.Close()
		eventually(t, "the exit has it all", func() bool { return conn.Err() != nil })
		n.Nodes[1].Drain(t.Context())
		n.Nodes[1].stop()
		if got := <-taken; got != written {
			t.Errorf("the destination got %d of %d bytes", got, written)
		}
	})
}

func TestAResetReachesAClientThatOnlyWrites(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		conn := dial(t, s, n.Host(func(c net.Conn) {
			_, _ = c.(*memnet.Conn).SetLinger(0), c.SetDeadline(time.Now().Add(10*time.Second))
			echoStream(c)
		}))
		_ = conn.SetDeadline(time.Now().Add(25 * time.Second))
		if _, err := conn.Write(make([]byte, 30_000_000)); !errors.Is(err, reason.Reset) {
			t.Errorf("got %v, want %v", err, reason.Reset)
		}
	})
}

func TestWritesFromSeveralGoroutinesStayWhole(t *testing.T) {
	t.Parallel()
	const writers, size = 4, 500_000
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		conn := n.dialHosted(t)
		var writing sync.WaitGroup
		for i := range byte(writers) {
			writing.Go(func() { _, _ = conn.Write(bytes.Repeat([]byte{i}, size)) })
		}
		frame := make([]byte, size)
		for i := range writers {
			if _, err := io.ReadFull(conn, frame); err != nil || bytes.Count(frame, frame[:1]) != size {
				t.Fatalf("frame %d is mixed: %v", i, err)
			}
		}
		writing.Wait()

		go func() { _, _ = conn.Write(frame) }()
		time.Sleep(time.Millisecond)
		testkit.Must(0, conn.CloseWrite())
		if got, err := io.ReadAll(conn); err != nil || len(got) != size {
			t.Errorf("CloseWrite cut a Write after %d bytes: %v", len(got), err)
		}
	})
}
