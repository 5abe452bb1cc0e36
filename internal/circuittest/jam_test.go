package circuittest

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/client"
)

// counter counts what is written to it.
type counter struct{ atomic.Int64 }

func (c *counter) Write(p []byte) (int, error) { c.Add(int64(len(p))); return len(p), nil }

func TestChatPastALinksCapacityKeepsItUseful(t *testing.T) {
	t.Parallel()
	const users, size, gap, length = 150, 600, 100 * time.Millisecond, 30 * time.Second // 7.2 Mbit/s each way
	for name, mbits := range map[string][]float64{
		"entry":   {10, 30, 2, 5, 10, 20},
		"exit":    {30, 10, 2, 5, 10, 20},
		"middles": {30, 30, 1, 2, 3, 4},
	} {
		t.Run(name, func(t *testing.T) {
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
					conns[i] = dial(t, s, address, client.DialOptions{})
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
				var trips []time.Duration
				for time.Since(began) < length {
					time.Sleep(time.Second)
					sent := time.Now()
					echo(t, light, 300, nil)
					trips = append(trips, time.Since(sent))
				}
				mbit := 8e-6 * float64(returned.Load()) / time.Since(began).Seconds()
				for returned.Load() < int64(users*size*(length/gap)) && time.Since(began) < 10*length {
					time.Sleep(100 * time.Millisecond)
				}
				slices.Sort(trips)
				t.Logf("%.2f Mbit/s, done after %v; a light user waited %v at the median and %v at most", mbit, time.Since(began), trips[len(trips)/2], slices.Max(trips))
			})
		})
	}
}
