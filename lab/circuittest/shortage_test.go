package circuittest

import (
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/lab/netem"
)

func TestUploadsKeepAnEntryWithinItsMemory(t *testing.T) {
	t.Parallel()
	const users, circuits, memory = 10, 20, 6 << 20
	specs := spread(Standard(2, 1))
	specs[0].Mbit, specs[0].Memory, specs[1].Mbit = 200, memory, 100
	Simulate(t, specs, func(t *testing.T, n *Network) {
		const size = 100_000
		taken := make(chan int64, users*circuits)
		address := n.Host(func(c net.Conn) {
			count, _ := io.CopyN(io.Discard, c, size)
			taken <- count
		})
		var conns []net.Conn
		for range users {
			s, _ := n.newSession()
			for range circuits {
				conn := dial(t, s, address)
				testkit.Must(0, conn.Established(t.Context()))
				conns = append(conns, conn)
			}
		}
		for _, conn := range conns {
			_ = conn.SetDeadline(time.Time{})
			go func() { _, _ = conn.Write(make([]byte, size)) }()
		}
		began, peak := time.Now(), 0
		for ; len(taken) < cap(taken); time.Sleep(100 * time.Millisecond) {
			peak = max(peak, n.Nodes[0].Stats().CellBytes)
		}
		if t.Logf("%d KiB of cells, and %v", peak>>10, time.Since(began)); peak > memory/4 {
			t.Error("the cells took over a quarter of the memory")
		}
		for range conns {
			if count := <-taken; count != size {
				t.Fatalf("%d bytes of %d arrived", count, size)
			}
		}
	})
}

// downloadAfterVanishings returns how long a megabyte takes, once so many clients have vanished in mid-download.
func downloadAfterVanishings(t *testing.T, n *Network, clients int) time.Duration {
	address := n.Host(func(c net.Conn) {
		for err, piece := error(nil), make([]byte, 32<<10); err == nil; {
			_, err = c.Write(piece)
		}
	})
	download := func(size int64) *netem.Link {
		s, line := n.newSession()
		conn := dial(t, s, address)
		_ = conn.SetDeadline(time.Time{})
		testkit.Must(io.CopyN(io.Discard, conn, size))
		return line
	}
	for range clients {
		download(20_000).Set(netem.Settings{Mbit: 200, CutIn: true, CutOut: true})
		time.Sleep(200 * time.Millisecond)
	}
	began := time.Now()
	download(1_000_000)
	t.Logf("%v, with %d KiB of cells", time.Since(began), n.Nodes[1].Stats().CellBytes>>10)
	return time.Since(began)
}

func smallExit() []Spec {
	specs := spread(Standard(100, 1))
	specs[1].Memory = 64 << 20
	return specs
}

func TestAnExitOutlastsClientsThatVanishInMidDownload(t *testing.T) {
	t.Parallel()
	Simulate(t, smallExit(), func(t *testing.T, n *Network) {
		if downloadAfterVanishings(t, n, 70) > 5*time.Second {
			t.Error("the newcomer is slow")
		}
	})
}

func TestALatecomerKeepsItsWindowAfterMoreHaveVanished(t *testing.T) {
	t.Parallel()
	Simulate(t, smallExit(), func(t *testing.T, n *Network) {
		if downloadAfterVanishings(t, n, 120) > 5*time.Second {
			t.Error("the newcomer is slow")
		}
	})
}
