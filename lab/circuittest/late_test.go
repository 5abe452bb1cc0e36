package circuittest

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/netem"
)

// slowProcessor makes its reader spend time on each packet: enough for 41 Mbit/s of payload.
type slowProcessor struct{ udp.Socket }

func (p slowProcessor) Read(batch []udp.Datagram) (int, error) {
	n, err := p.Socket.Read(batch)
	time.Sleep(time.Duration(n) * 250 * time.Microsecond)
	return n, err
}

// uploadFor keeps some users' uploads going, and counts what arrives.
func (n *Network) uploadFor(t *testing.T, users int, d time.Duration) *counter {
	arrived := new(counter)
	address := n.Host(func(c net.Conn) { _, _ = io.Copy(arrived, c) })
	for range users {
		s, _ := n.newSession()
		conn := dial(t, s, address)
		_ = conn.SetDeadline(time.Now().Add(d))
		go func() {
			defer conn.Abort()
			for err := error(nil); err == nil; {
				_, err = conn.Write(make([]byte, 64<<10))
			}
		}()
	}
	return arrived
}

func TestRelayShortOfCPUShedsBulkAndKeepsChatQuick(t *testing.T) {
	t.Parallel()
	for i, position := range []string{"entry", "exit"} {
		t.Run(position, func(t *testing.T) {
			t.Parallel()
			specs := spread(Standard(400, 1))
			specs[i].Wrap = func(s udp.Socket) udp.Socket { return slowProcessor{s} }
			Simulate(t, specs, func(t *testing.T, n *Network) {
				light, arrived := n.dialHosted(t), n.uploadFor(t, 10, 14*time.Second)
				time.Sleep(4 * time.Second)
				arrived.Store(0)
				began := time.Now()
				trips := lightTrips(t, light, 9*time.Second)
				mbit := 8e-6 * float64(arrived.Load()) / time.Since(began).Seconds()
				t.Logf("%.1f Mbit/s of at most 41; chat took %v at the median and %v at most", mbit, trips[len(trips)/2], trips[len(trips)-1])
				if mbit < 25 || trips[len(trips)-1] > 500*time.Millisecond {
					t.Fail()
				}
				time.Sleep(15 * time.Second)
				echo(t, light, 300, nil)
				if n.Nodes[i].Stats().BulkShed != 0 {
					t.Errorf("at rest it still sheds %.2f", n.Nodes[i].Stats().BulkShed)
				}
			})
		})
	}
}

// A stream shows trouble after 4 s, by when its client must know.
func TestAUserIsCalledOfflineInTimeThoughItsEntrySheds(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(400, 1))
	specs[0].Wrap = func(s udp.Socket) udp.Socket { return slowProcessor{s} }
	Simulate(t, specs, func(t *testing.T, n *Network) {
		n.uploadFor(t, 10, 14*time.Second)
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		for range 5 {
			time.Sleep(time.Second)
			s.send(t, time.Minute)
		}
		s.line.Set(netem.Settings{Mbit: 100, CutIn: true, CutOut: true})
		if s.send(t, 3700*time.Millisecond) || !s.user.Offline() {
			t.Error("the user is not offline")
		}
	})
}

func TestExitRefusesCircuitsThatItHasNoDescriptorFor(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(100, 1))
	specs[1].Sockets = 2
	Simulate(t, specs, func(t *testing.T, n *Network) {
		first, second := n.dialHosted(t), n.dialHosted(t)
		s, _ := n.newSession()
		if err := dial(t, s, n.Host(echoStream)).Established(t.Context()); !errors.Is(err, reason.Overloaded) {
			t.Errorf("a third circuit: %v", err)
		}
		echo(t, first, 300, nil)
		_ = second.Close()
		time.Sleep(time.Second)
		n.dialHosted(t)
	})
}
