package circuittest

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
)

// counter counts what is written to it.
type counter struct{ atomic.Int64 }

func (c *counter) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}

// lightTrips sends a small message each second for d, and returns the round trips in order of length.
func lightTrips(t *testing.T, conn *client.Conn, d time.Duration) (trips []time.Duration) {
	for began := time.Now(); time.Since(began) < d; {
		time.Sleep(time.Second)
		sent := time.Now()
		echo(t, conn, 300, nil)
		trips = append(trips, time.Since(sent))
	}
	slices.Sort(trips)
	return trips
}

// The narrowest position has 10 Mbit/s, and users offer 7.2 each way in half-empty cells.
func TestChatPastALinksCapacityKeepsItUseful(t *testing.T) {
	t.Parallel()
	const users, size, gap, length = 150, 600, 100 * time.Millisecond, 30 * time.Second
	for narrowest, mbits := range map[string][]float64{
		"entry":   {10, 30, 2, 5, 10, 20},
		"exit":    {30, 10, 2, 5, 10, 20},
		"middles": {30, 30, 1, 2, 3, 4},
	} {
		t.Run(narrowest, func(t *testing.T) {
			t.Parallel()
			specs := spread(Standard(0, 1))
			for i := range specs {
				specs[i].Mbit = mbits[i]
			}
			Simulate(t, specs, func(t *testing.T, n *Network) {
				light, address := n.dialHosted(t), n.Host(echoStream)
				conns := make([]*client.Conn, users)
				for i := range conns {
					s, _ := n.newSession()
					conns[i] = dial(t, s, address)
					echo(t, conns[i], size, nil)
					_ = conns[i].SetDeadline(time.Time{})
				}
				var returned counter
				began := time.Now()
				for i, conn := range conns {
					go func() { _, _ = io.Copy(&returned, conn) }()
					go func() {
						time.Sleep(gap * time.Duration(i) / users)
						for range length / gap {
							_, _ = conn.Write(make([]byte, size))
							time.Sleep(gap)
						}
					}()
				}
				trips := lightTrips(t, light, length)
				mbit := 8e-6 * float64(returned.Load()) / time.Since(began).Seconds()
				for returned.Load() < int64(users*size*(length/gap)) {
					time.Sleep(100 * time.Millisecond)
					if time.Since(began) > 4*length {
						t.Fatalf("only %d bytes came back", returned.Load())
					}
				}
				median := trips[len(trips)/2]
				t.Logf("%.1f Mbit/s each way, all back after %v; a light user waited %v at the median and %v at most",
					mbit, time.Since(began).Round(time.Second), median, slices.Max(trips))
				if mbit < 2 || median > 500*time.Millisecond {
					t.Fail()
				}
			})
		})
	}
}
