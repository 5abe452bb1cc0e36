package circuittest

import (
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/onion"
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

// downloader is a client with a plain connection to a destination that sends without end, once it is asked.
type downloader struct {
	*client.Conn
	line *netem.Link
}

func (n *Network) hostEndless() string {
	return n.Host(func(c net.Conn) {
		piece := make([]byte, 32<<10)
		for _, err := c.Read(piece); err == nil; {
			_, err = c.Write(piece)
		}
	})
}

func (n *Network) newDownloader(t *testing.T, address string) downloader {
	s, line := n.newSession()
	conn := dial(t, s, address)
	_ = conn.SetDeadline(time.Time{})
	return downloader{conn, line}
}

func (d downloader) fetch(size int64) error {
	_, err := d.Write([]byte{0})
	if err == nil {
		_, err = io.CopyN(io.Discard, d, size)
	}
	return err
}

// vanish cuts the client off in mid-download.
func (d downloader) vanish() error {
	err := d.fetch(20_000)
	d.line.Set(netem.Settings{Mbit: 200, CutIn: true, CutOut: true})
	time.Sleep(200 * time.Millisecond)
	return err
}

func (d downloader) timeMegabyte(t *testing.T, n *Network) time.Duration {
	began := time.Now()
	testkit.Must(0, d.fetch(1_000_000))
	t.Logf("%v, with %d KiB of cells", time.Since(began), n.Nodes[1].Stats().CellBytes>>10)
	return time.Since(began)
}

// downloadAfterVanishings returns how long a megabyte takes, once so many clients have vanished in mid-download.
func downloadAfterVanishings(t *testing.T, n *Network, clients int) time.Duration {
	address := n.hostEndless()
	for range clients {
		testkit.Must(0, n.newDownloader(t, address).vanish())
	}
	return n.newDownloader(t, address).timeMegabyte(t, n)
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

func TestAnExitMakesUpForTheCellsOfClientsThatHaveVanished(t *testing.T) {
	t.Parallel()
	Simulate(t, smallExit(), func(t *testing.T, n *Network) {
		if downloadAfterVanishings(t, n, 200) > 5*time.Second {
			t.Error("the newcomer is slow")
		}
	})
}

func TestClientsThatComeAndVanishSlowNoEarlierCircuit(t *testing.T) {
	t.Parallel()
	Simulate(t, smallExit(), func(t *testing.T, n *Network) {
		address := n.hostEndless()
		open := n.newDownloader(t, address)
		for range 350 {
			testkit.Must(0, n.newDownloader(t, address).vanish())
		}
		if open.timeMegabyte(t, n) > 5*time.Second {
			t.Error("the open circuit is slow")
		}
		if stats := n.Nodes[1].Stats(); stats.CellBytes+stats.ExitCircuits*(12<<10) > 24<<20 {
			t.Errorf("its cells and circuits have passed their parts of the memory: %+v", stats)
		}
		s, _ := n.newSession()
		echo(t, connect(t, s, n.Host(echoStream)), 300, nil)
		n.newDownloader(t, address).timeMegabyte(t, n) // which is slow, and not refused
		if time.Sleep(onion.Hold); n.newDownloader(t, address).timeMegabyte(t, n) > 5*time.Second {
			t.Error("the exit has not recovered")
		}
	})
}
