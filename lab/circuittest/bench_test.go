package circuittest

import (
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/link"
)

func liveBytes() int64 {
	var m runtime.MemStats
	for range 3 { // pools empty and stacks shrink by steps
		runtime.GC()
	}
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc + m.StackInuse)
}

// weigh lets the network fall idle, and returns the heap and stacks that each node holds.
func (n *Network) weigh(nodes ...*Node) (weights []float64) {
	time.Sleep(3 * link.SweepPeriod)
	for _, node := range n.Nodes {
		node.Cut()
	}
	for _, node := range nodes {
		before := liveBytes()
		node.stop()
		node.Relay, node.stop = nil, func() {}
		weights = append(weights, float64(before-liveBytes()))
	}
	return weights
}

func BenchmarkIdleLink(b *testing.B) {
	const links = 6000
	for b.Loop() {
		n := Start(b, Standard(1000, 0))
		entry := n.Nodes[0]
		p := n.puppetTo(entry, nil)
		for count := 2; count <= links; count++ {
			p.do(func() { p.dial(entry) })
			if count%20 == 0 {
				testkit.Eventually(b, "the links to open", func() bool { return entry.Stats().Links == count })
			}
		}
		b.ReportMetric(n.weigh(entry)[0]/links, "B/link")
	}
}

// echoOnce is a destination that then keeps each connection without a goroutine,
// whose stack would blur the exit's.
func echoOnce(b *testing.B, size int64) string {
	listener := testkit.Must(net.Listen("tcp", loopback.String()))
	b.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			defer conn.Close()
			_, _ = io.CopyN(conn, conn, size)
		}
	}()
	return listener.Addr().String()
}

// BenchmarkIdleCircuit weighs circuits that have carried a message each way. The
// exit's figure includes its goroutine and Go's part of its socket.
func BenchmarkIdleCircuit(b *testing.B) {
	const users, circuits = 20, 4000
	for b.Loop() {
		specs := Standard(1000, 1)
		specs[1].Memory = 1 << 30
		n := Start(b, specs)
		address := echoOnce(b, 300)
		for range users {
			session, _ := n.newSession()
			for range circuits / users {
				testkit.CheckEcho(b, testkit.Must(session.Dial(b.Context(), address)), 300)
			}
		}
		weights := n.weigh(n.Nodes[0], n.Nodes[2], n.Nodes[1])
		for i, unit := range []string{"B/entry", "B/middle", "B/exit"} {
			b.ReportMetric(weights[i]/circuits, unit)
		}
	}
}

// BenchmarkForwarding echoes bulk, and charges the whole process's allocations,
// the client's too, to the cells that relays took.
func BenchmarkForwarding(b *testing.B) {
	n := Start(b, Standard(400, 1))
	session, _ := n.newSession()
	conn := testkit.Must(session.Dial(b.Context(), n.Serve(Echo)))
	testkit.CheckEcho(b, conn, 20<<20)
	count := func() (cells, allocations float64) {
		var m runtime.MemStats
		for _, node := range n.Nodes {
			s := node.Stats()
			cells += float64(s.EntryCells + s.MiddleCells + s.ExitCells)
		}
		runtime.ReadMemStats(&m)
		return cells, float64(m.Mallocs)
	}
	cellsBefore, allocationsBefore := count()
	for b.Loop() {
		testkit.CheckEcho(b, conn, 20<<20)
	}
	cells, allocations := count()
	b.ReportMetric((allocations-allocationsBefore)/(cells-cellsBefore), "allocs/cell")
}
