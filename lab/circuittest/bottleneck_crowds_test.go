package circuittest

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/lab/netem"
)

// Their repeats alone are more than the line.
func TestABottleneckEndsNoneOfHundredsOfCircuits(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(2), func(t *testing.T, n *Network) {
		if endedByABottleneck(t, n, 320, 20*time.Minute) > 0 {
			t.Fail()
		}
	})
}

// Each has 12 bytes a second.
func TestABottleneckEndsNoneOfAThousandCircuits(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(2), func(t *testing.T, n *Network) {
		if endedByABottleneck(t, n, 1000, 10*time.Minute) > 0 {
			t.Fail()
		}
	})
}

func TestACrowdStillEndsOnceItsPathIsGone(t *testing.T) {
	t.Parallel()
	for name, side := range map[string]consensus.Side{"entries": consensus.Entry, "middles": consensus.MiddleOnly, "exits": consensus.Exit} {
		t.Run(name, func(t *testing.T) {
			Simulate(t, withEntries(2), func(t *testing.T, n *Network) {
				conns := crowdASlowLine(t, n, 160)
				time.Sleep(time.Minute)
				for _, node := range n.Nodes {
					if node.Listed.Side == side {
						node.Cut()
					}
				}
				// What the entries have queued comes for minutes, so the lease counts from the last of it.
				cutAt, heardAt := time.Now(), time.Now()
				for ended := func(c *client.Conn) bool { return c.Err() != nil }; len(conns) > 0; conns = slices.DeleteFunc(conns, ended) {
					for _, conn := range conns {
						if silence := conn.Silence(); silence < time.Since(heardAt) {
							heardAt = time.Now().Add(-silence)
						}
					}
					if time.Since(heardAt) > onion.Renewal+onion.Lease { // a circuit that awaits nothing asks only at its renewal
						t.Fatalf("%d circuits are still open %v after the last frame", len(conns), time.Since(heardAt))
					}
					time.Sleep(time.Second)
				}
				t.Logf("the last frame came after %v, and the last circuit ended after %v", heardAt.Sub(cutAt), time.Since(cutAt))
			})
		})
	}
}

// The client has little to send, so only its entries' reports show it the crowd.
func TestACrowdOfDownloadsSettlesOnASlowLine(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(2), func(t *testing.T, n *Network) {
		address := n.Host(func(c net.Conn) {
			for err, piece := error(nil), make([]byte, 20_000); err == nil; time.Sleep(100 * time.Millisecond) {
				_, err = c.Write(piece)
			}
		})
		s, line := n.newSession()
		conns := make([]*client.Conn, 200)
		for i := range conns {
			conns[i] = dial(t, s, address)
			_ = conns[i].SetDeadline(time.Time{})
			go func() { _, _ = io.Copy(io.Discard, conns[i]) }()
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(time.Second)
		line.Set(netem.Settings{Mbit: 0.1})
		time.Sleep(8 * time.Minute)
		if moved := movedWithin(conns, 2*time.Minute); moved > len(conns)/10 {
			t.Errorf("%d circuits are still moving", moved)
		}
		for _, conn := range conns {
			if err := conn.Err(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// movedWithin waits, and returns how many circuits then have another entry.
func movedWithin(conns []*client.Conn, wait time.Duration) (moved int) {
	var entries []keys.ID
	for _, conn := range conns {
		entries = append(entries, conn.Path().Entry.ID)
	}
	time.Sleep(wait)
	for i, conn := range conns {
		if conn.Path().Entry.ID != entries[i] {
			moved++
		}
	}
	return moved
}
