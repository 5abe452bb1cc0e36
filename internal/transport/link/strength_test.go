package link

import (
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/pace"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/memnet"
)

// weakSocket is read by a CPU that pays for each packet, and more for each train. It overflows as a kernel's does.
type weakSocket struct {
	*memnet.Socket
	lastLink uint32
}

const weakPacketCost, weakTrainCost = 100 * time.Microsecond, 400 * time.Microsecond

func (s *weakSocket) Read(batch []udp.Datagram) (int, error) {
	const room = 100 * ms
	n, err := s.Socket.Read(batch)
	for i, d := range batch[:n] {
		if time.Since(d.Arrived) > room {
			batch[i].Data = d.Data[:0]
			continue
		}
		cost := weakPacketCost
		if link := be.Uint32(d.Data[1:]); link != s.lastLink {
			s.lastLink, cost = link, cost+weakTrainCost
		}
		time.Sleep(cost)
	}
	return n, err
}

func TestANodeThatIsOfferedFarTooMuchKeepsItsGoodput(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		socket := r.wire.Listen(r.wire.NewAddr())
		weak := newNode(socket, &serverKey, 1e9)
		weak.Endpoint.socket = &weakSocket{Socket: socket}
		go func() { _ = weak.Run() }()
		defer time.Sleep(time.Second)
		defer weak.Close()
		var bulk feeds
		for range 5 {
			n := r.start(r.wire.NewAddr(), new(crypt.NewPair(crypt.NewSecret())))
			n.setMbit(1000)
			for range 30 {
				n.do(func() {
					n.link = testkit.Must(n.Dial(socket.LocalAddr(), serverKey.Public, Policy{Patience: time.Minute, Capacity: 1e8}))
				})
				r.pass(50 * ms)
				bulk = append(bulk, r.flood(way{n.link, n, weak}, Bulk, 1)...)
			}
		}
		r.pass(15 * time.Second)
		best := FullPacket * 8 / 1e6 / (weakPacketCost + weakTrainCost/8).Seconds()
		t.Logf("%.0f Mbit/s of %.0f", bulk.mbit(5*time.Second), best)
		within(t, "the goodput, as a part of that in trains of eight", bulk.mbit(5*time.Second)/best, 0.75, 1.5)
	})
}

func TestANodeThatIsLateWithoutBulkLearnsNoLimitForIt(t *testing.T) {
	e := NewEndpoint(Config{Bandwidth: 1e9})
	var chat pace.Inflow
	for e.now = time.Minute; e.now < time.Minute+time.Second; e.now += pace.IntakePeriod {
		e.access.waited(100 * ms)
		e.access.intakes[Chat].Count(e.now, &chat, 1000, 1, false)
		e.access.update(e.now, &e.scheduler)
	}
	within(t, "the limit", e.access.cpu.rate, 0, 0)
}

func TestALimitEndsEvenIfALatePeriodHasReadNoBulk(t *testing.T) {
	const line, chat, bulk = 1e8, 1e4, 1e6
	for _, full := range []bool{false, true} {
		for _, period := range []time.Duration{pace.IntakePeriod, time.Second} {
			s := strength{machineFull: full}
			for range time.Second / pace.IntakePeriod {
				s.update(pace.IntakePeriod, chat, bulk, 2, line)
			}
			s.update(period, chat, 0, 2, line)
			within(t, "the limit after the late period", s.rate, chat, chat+bulk)
			for range 3 * time.Second / pace.IntakePeriod {
				s.update(pace.IntakePeriod, chat, 0, 0, line)
			}
			within(t, "the limit once it has been calm", s.rate, 0, 0)
		}
	}
}

func TestOnlyALastingBacklogLimitsANodeAndNotForLong(t *testing.T) {
	const line, read = 1e8, 1e6
	var s strength
	pass := func(length time.Duration, late float64) {
		for range length / pace.IntakePeriod {
			s.update(pace.IntakePeriod, 0, read, late, line)
		}
	}
	for range 10 {
		s.update(5*time.Second, 0, read, 100, line)
		within(t, "the limit after a pause", s.rate, 0, 0)
		pass(time.Second, 0)
	}
	pass(time.Second, 2)
	within(t, "the limit while it is behind", s.rate, 0.9*read, read)
	pass(1600*ms, 0)
	within(t, "the limit once it has been calm", s.rate, 0, 0)
}

func TestALateMomentBetweenTwoTrainsOnlyTakesBackARaise(t *testing.T) {
	const line, read = 1e8, 1e6
	for _, full := range []bool{false, true} {
		s := strength{machineFull: full}
		for range time.Second / pace.IntakePeriod {
			s.update(pace.IntakePeriod, 0, read, 1, line)
		}
		s.update(time.Second, 0, read, 0, line)
		within(t, "the limit after a calm second", s.rate, 5*read, line)
		s.update(pace.IntakePeriod, 0, 0, 1, line)
		within(t, "the limit after the late moment", s.rate, 0.8*read, read)
	}
}
