package link

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"lanternpost/internal/lab/memnet"
	"lanternpost/internal/transport/cell"
)

func TestSilentLinkKeepsNoCancelledQueueAlive(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		r.setFate(func(memnet.Packet) []time.Duration { return nil })
		r.client.send(new(Queue), 0, 200, cell.MaxBody)
		r.pass(time.Second)
		var queues []weak.Pointer[Queue]
		for range 100 {
			q := new(Queue)
			r.client.send(q, 0, 2, cell.MaxBody)
			r.client.do(func() { r.client.Discard(q) })
			queues = append(queues, weak.Make(q))
		}
		runtime.GC()
		for i, q := range queues {
			if q.Value() != nil {
				t.Fatalf("queue %d is still held", i)
			}
		}
	})
}
