package link

import (
	"testing"
	"time"

	"lanternpost/lab/memnet"
)

type pollingSocket struct{ *memnet.Socket }

func (pollingSocket) Polling() bool { return true }

func TestABusyNodeSendsFromItsLoop(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		socket := r.wire.Listen(r.wire.NewAddr())
		busy := newNode(socket, nil, 20e6)
		busy.Endpoint.socket = pollingSocket{socket}
		defer busy.Close()
		busy.do(func() { busy.link, _ = busy.Dial(r.server.socket.LocalAddr(), serverKey.Public, testPolicy) })
		time.Sleep(time.Second)
		r.server.do(func() {
			if r.server.accepted > 0 || len(busy.outbox) == 0 {
				t.Error("a Hello left before the loop ran")
			}
		})
		go func() { _ = busy.Run() }()
		time.Sleep(time.Second)
		sentAt := time.Since(r.server.started)
		busy.send(nil, 0, 1, 10)
		time.Sleep(time.Second)
		r.server.do(func() {
			if got := r.server.arrivals[0]; len(got) != 1 || got[0]-sentAt != onTime[0] {
				t.Errorf("a cell sent at %v arrived at %v", sentAt, got)
			}
		})
	})
}

// Each of a crowd would otherwise fire the timers of every link that waits for an unread answer.
func TestAGoroutineInACrowdLeavesTheSendingToTheLoop(t *testing.T) {
	for crowded, packets := range map[bool]float64{false: 1, true: 0} {
		n, sent := idleServer()
		n.do(func() {
			n.door.crowded = crowded
			_, _ = n.Dial(stranger, serverKey.Public, testPolicy)
		})
		within(t, "the packets that left", float64(len(*sent)), packets, packets)
	}
}
