package circuittest

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/testkit"
)

// The exit has so little memory that it takes back credit, and discards cells that were sent within it.
func TestADestinationThatPausesIsNoFaultOfThePath(t *testing.T) {
	t.Parallel()
	for _, entries := range []int{1, 2} {
		specs := withEntries(entries)
		specs[1].Memory = 16 << 20
		for i := range specs {
			specs[i].Delay = time.Duration(20+3*i) * time.Millisecond
		}
		Simulate(t, specs, func(t *testing.T, n *Network) {
			const size, uploads, start = 8 << 20, 10, 1200 << 10
			taken := make(chan int64, uploads)
			address := n.Host(func(conn net.Conn) {
				time.Sleep(7 * time.Minute)
				count, _ := io.CopyN(io.Discard, conn, size)
				taken <- count
			})
			s, _ := n.newSession()
			var conns []*client.Conn
			for range uploads {
				conn := dial(t, s, address)
				_ = conn.SetDeadline(time.Time{})
				conns = append(conns, conn)
				go func() {
					_, _ = conn.Write(make([]byte, start))
					time.Sleep(20 * time.Second)
					_, _ = conn.Write(make([]byte, size-start))
				}()
				time.Sleep(300 * time.Millisecond)
			}
			entry := conns[0].Path().Entry.ID
			for second := 1; second <= 360; second++ {
				time.Sleep(time.Second)
				for _, conn := range conns { // while the exit's buffers fill, it discards cells for which it has given credit
					if err := conn.Problem(); err != nil && (second == 60 || second >= 120) {
						t.Errorf("after %d s: %v", second, err)
					}
				}
			}
			for _, conn := range conns {
				if count := <-taken; count != size || conn.Path().Entry.ID != entry {
					t.Errorf("%d bytes of %d arrived, or the circuit has left its entry", count, size)
				}
			}
		})
	}
}

// The end of the download is beyond the client's credit, and yet the exit has read it.
func TestAReaderThatPausesGetsTheEndOfADownload(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(100, 1)), func(t *testing.T, n *Network) {
		for size := 1_980_000; size < 2_030_000; size += 24_000 {
			sent := randomBytes(size)
			s, _ := n.newSession()
			conn := dial(t, s, n.Host(func(conn net.Conn) { _, _ = conn.Write(sent) }))
			_ = conn.SetDeadline(time.Time{})
			testkit.Must(0, conn.CloseWrite())
			time.Sleep(time.Hour)
			if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, sent) {
				t.Errorf("%d bytes of %d arrived: %v", len(got), size, err)
			}
			_ = conn.Close()
		}
	})
}
