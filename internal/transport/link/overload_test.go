package link

import (
	"testing"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/udp"
)

// poller is a timer that sets itself again at once, as one does that waits for a packet.
type poller struct {
	clock.Timer
	timers *clock.Timers
	woken  *int
}

func (p *poller) Wake(now clock.Time) {
	*p.woken++
	p.timers.WakeBy(&p.Timer, p, now+paceGrid)
}

func TestALateNodeReadsItsBacklogBeforeItsTimersFireAgain(t *testing.T) {
	const pollers, batches = 100, 50
	server, _ := idleServer()
	woken, batch := 0, make([]udp.Datagram, batchSize)
	server.now = time.Minute
	for range pollers {
		p := &poller{timers: &server.Timers, woken: &woken}
		server.Timers.WakeBy(&p.Timer, p, server.now-time.Second)
	}
	for i := range clock.Time(batches) {
		server.now += 10 * ms
		for j := range batch {
			batch[j].Arrived = server.started.Add(time.Minute - time.Second + i*ms)
		}
		server.receiveAll(&delivery{datagrams: batch})
		server.work()
	}
	within(t, "the timers fired during the backlog", float64(woken), pollers, pollers)
	server.receiveAll(new(delivery))
	server.work()
	within(t, "the timers fired after it", float64(woken), 2*pollers, 2*pollers)
}

func TestAPeerShortOfCPUIsSentLittleBulkWithoutAFreshGrant(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.server.setMbit(400)
		s := r.star(1, Policy{Patience: time.Minute, Capacity: 400e6})[0]
		r.to(r.server, lose)
		r.server.do(func() { s.out.in.peerIsBusy = true })
		within(t, "the cells sent before any report", r.burst(s.out, Bulk, 1000, 100*ms), busyWindow, busyWindow+1)
	})
}

func TestANodeThatReadsLateCutsItsGrantsAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.server.setMbit(200)
		r.flood(r.star(1, relayPolicy)[0].in, Bulk, 1)
		r.pass(time.Second)
		r.server.do(func() {
			a := &r.server.access
			a.lateness = 200 * ms
			within(t, "the Mbit/s shared out, of the 20 that arrive", a.inbound(false)*8/1e6, 8, 12)
		})
	})
}

func TestAPeerShortOfCPUIsAskedForFewerReports(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		reports := func(lateness time.Duration) float64 {
			before := s.out.to.counters().PacketsOut
			for range 100 {
				s.out.to.do(func() { s.out.to.access.lateness = lateness })
				r.burst(s.out, Chat, 1, 30*ms)
			}
			return float64(s.out.to.counters().PacketsOut - before)
		}
		within(t, "the reports on 100 packets", reports(0), 20, 30)
		within(t, "the reports when it is short of CPU", reports(8*ms), 7, 11)
		within(t, "the packets sent again", float64(r.server.counters().Resent), 0, 0)
	})
}

func TestALateNodeSqueezesACrowdOfSparseLinks(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		var bulk feeds
		for _, w := range r.manyLinks(100) { // whose least grants come to 1.6 Mbit/s
			bulk = append(bulk, r.flood(w, Bulk, 1)...)
		}
		for range 1000 {
			r.server.do(func() { r.server.access.lateness = 200 * ms })
			r.pass(10 * ms)
		}
		within(t, "the Mbit/s that arrive", bulk.mbit(5*time.Second), 0.3, 0.8)
		r.pass(8 * time.Second)
		within(t, "the Mbit/s once it has caught up", bulk.mbit(time.Second), 15, 21)
	})
}

func TestAWaitThatWasAllowedIsNoSilence(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, relayPolicy)[0]
		r.from(r.server, lose)
		r.server.do(func() { s.out.traffic.Queue, s.out.out.grantedAt = time.Second, r.server.now })
		r.burst(s.out, Chat, 1, longestAckDelay+100*ms)
		r.server.do(func() { within(t, "the silence in s", s.out.Silence().Seconds(), 0.1, 0.3) })
	})
}
