package link

import (
	"testing"
	"time"
)

// talk has each spoke send the server a cell every 50 ms.
func (r *rig) talk(spokes []spoke, length time.Duration) {
	for range length / (50 * ms) {
		for _, s := range spokes {
			r.burst(s.in, Chat, 1, 0)
		}
		r.pass(50 * ms)
	}
}

// allowed returns the seconds of leeway that the way's sender gives its receiver.
func (w way) allowed() (seconds float64) {
	w.from.do(func() { seconds = w.PeerLeeway().Seconds() })
	return seconds
}

func TestANodeBehindAQueueWarnsEvenItsIdlePeers(t *testing.T) {
	for name, slow := range map[string]func(*rig){
		"in":  func(r *rig) { r.to(r.server, delay(400*ms)) },
		"out": func(r *rig) { r.from(r.server, delay(400*ms)) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				spokes := r.star(5, relayPolicy)
				busy, idle := spokes[:4], spokes[4]
				r.talk(busy, time.Second)
				slow(r)
				r.talk(busy, 2*time.Second)
				within(t, "an idle peer's leeway", idle.in.allowed(), 6, 6)
				before := r.bytesTo(idle.in.from.socket.LocalAddr())
				r.talk(busy, 10*time.Second)
				within(t, "the bytes that it is then sent", float64(r.bytesTo(idle.in.from.socket.LocalAddr())-before), 0, 200)

				r.setFate(delay(onTime[0]))
				r.talk(busy, 2*time.Second)
				within(t, "a busy peer's leeway once the queue has gone", busy[0].in.allowed(), 0, 0)
				r.pass(warningLife)
				within(t, "the idle peer's, later, which is only for the queue that it last saw", idle.in.allowed(), 0, 0.9)
			})
		})
	}
}

func TestOnePeersQueueEarnsOnlyThatPeerLeeway(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		spokes := r.star(5, relayPolicy)
		busy, idle := spokes[:4], spokes[4]
		r.talk(busy, time.Second)
		r.from(busy[0].in.from, delay(400*ms))
		r.talk(busy, 500*ms)
		within(t, "the slow peer's leeway, before it can warn", busy[0].out.allowed(), 0.7, 0.9)
		r.talk(busy, 3*time.Second)
		within(t, "the node's leeway at an idle peer", idle.in.allowed(), 0, 0)
	})
}

func TestANodeWarnsWhenOtherTrafficCrowdsOutItsPackets(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		idle, download := r.star(1, relayPolicy)[0], new(External)
		for _, want := range []float64{0, 6} {
			for range 6 {
				r.server.do(func() { r.server.ReceivedExternal(download, FullPacket, 0) })
				r.pass(50 * ms)
			}
			within(t, "the peer's leeway", idle.in.allowed(), want, want)
		}
	})
}

func TestANodeThatReadsLateWarnsAndExcusesItsPeers(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		idle := r.star(1, relayPolicy)[0]
		r.server.do(func() {
			r.server.readUntil = r.server.Now() - time.Second
			idle.out.observeLag(0, 0)
			r.server.readUntil = r.server.Now()
			within(t, "its leeway for the peer", idle.out.Leeway().Seconds(), 6, 6)
		})
		r.pass(100 * ms)
		within(t, "the peer's for it", idle.in.allowed(), 6, 6)
	})
}
