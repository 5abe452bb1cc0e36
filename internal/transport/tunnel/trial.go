package tunnel

import "time"

// UDP that works badly may be throttled, or the whole path may be bad, and then TLS is
// worse. Only trying TLS can tell.
const (
	period = time.Second
	// A period is poor if either direction loses a fifth of its packets, or if the path
	// held the links back for half of it: to under slowRate, or for longHeld in a row to under goodRate.
	// A trial costs a transfer two slow starts, and a path that carries more than goodRate is seldom throttled.
	poorLoss           = 0.2
	slowRate, goodRate = 4e6 / 8, 8e6 / 8 // bytes a second
	longHeld           = 10 * time.Second
	// This many poor periods in a row start a trial, which lasts as many. The first does
	// not count in a rate, since it holds a policer's burst or a new path's slow start.
	periods = 3
	// A first period with this many losses is no chance, and counts twice.
	sureLosses = 10
	// Chat sends so little that a second may pass without a loss by chance. So a good period after a poor one lasts for this many packets.
	sureSuccesses = 20
	// TLS must be this much faster, though it is still gathering speed. It soon passes a slow rival,
	// and must then beat chance: behind one policer it can get half as much again as UDP's first seconds.
	margin, slowMargin = 1.1, 1.75
	// Trials that TLS does not win are spaced out.
	firstPause, longestPause = 30 * time.Second, 10 * time.Minute
)

// Traffic is what links have carried.
type Traffic struct {
	Sent, Lost       uint64        // packets
	Received, Missed uint64        // packets
	Delivered        uint64        // bytes, both ways
	Limited          time.Duration // how long cells waited for the path
}

func (t *Traffic) add(more Traffic) {
	t.Sent, t.Lost, t.Received, t.Missed = t.Sent+more.Sent, t.Lost+more.Lost, t.Received+more.Received, t.Missed+more.Missed
	t.Delivered, t.Limited = t.Delivered+more.Delivered, t.Limited+more.Limited
}

// span is the traffic of some time.
type span struct {
	Traffic
	length  time.Duration
	stalled bool // a link missed a round trip
}

func (s span) rate() float64 { return float64(s.Delivered) / s.length.Seconds() }
func (s span) slow() bool    { return s.rate() < slowRate }
func (s span) limited() bool { return s.Limited >= s.length/2 }

// lossy does not go by one loss, which is a fifth of chat's packets in a second.
func (s span) lossy() bool {
	lossy := func(lost, all uint64) bool { return lost > 1 && float64(lost) >= poorLoss*float64(all) }
	return lossy(s.Lost, s.Sent) || lossy(s.Missed, s.Missed+s.Received)
}

type verdict uint8

const (
	carryOn verdict = iota
	tryTLS
	moveToTLS
	keepTLS
	backToUDP
)

// trial watches UDP and, where that is poor, compares it with TLS.
type trial struct {
	start     time.Time // of the current period
	current   span
	held      time.Duration // the periods in a row that were limited
	count     int           // of the periods in a row that were poor on UDP, or tried on TLS
	run       span          // those periods, but for the first
	rival     span          // UDP's run
	wantAt    time.Time
	rehearsal *rehearsal
	running   bool
	pauses    backoff
}

func (t *trial) add(now time.Time, report Report, tunnelled bool) verdict {
	if t.rehearsal != nil {
		return t.rehearse(now, report)
	}
	if t.start.IsZero() { // this report may tell of the route before
		t.start = now
		return carryOn
	}
	t.current.add(report.Traffic)
	t.current.stalled = t.current.stalled || report.Silence > 0
	if now.Sub(t.start) < period || !tunnelled && t.current.Received == 0 { // a pause says nothing
		return carryOn
	}
	if c := t.current; !tunnelled && t.count > 0 && !c.lossy() && c.Limited == 0 && c.Sent < sureSuccesses {
		return carryOn
	}
	last := t.current
	last.length, t.start, t.current = now.Sub(t.start), now, span{}
	t.held += last.length
	if !last.limited() || last.rate() >= goodRate {
		t.held = 0
	}
	poor := last.lossy() || last.limited() && last.slow() || t.held > longHeld
	if tunnelled && !t.running || !tunnelled && !poor {
		t.count, t.run = 0, span{}
		return carryOn
	}
	t.count++
	if t.count > 1 {
		t.run.add(last.Traffic)
		t.run.length, t.run.stalled = t.run.length+last.length, t.run.stalled || last.stalled
	} else if !tunnelled && last.lossy() && last.Lost+last.Missed >= sureLosses {
		t.count++
	}
	// Until a trial may start, UDP's run goes on. So a bad few seconds do not decide for TLS.
	if t.count < periods || !tunnelled && !t.pauses.try(now, firstPause, longestPause) {
		return carryOn
	}
	run := t.run
	t.count, t.run = 0, span{}
	if tunnelled {
		return t.judge(run)
	}
	t.rival, t.wantAt = run, now
	return tryTLS
}

func (t *trial) rehearse(now time.Time, report Report) verdict {
	over, passed := t.rehearsal.add(now, report.Delivered)
	passed = passed || report.Silence >= tunnelSilence // there is nothing left to interrupt
	if over || passed {
		t.restart(false)
	}
	if t.running = passed; passed {
		return moveToTLS
	}
	return carryOn
}

func (t *trial) underWay() bool { return t.running || t.rehearsal != nil }

func (t *trial) judge(tls span) verdict {
	t.running = false
	if t.loses(tls) {
		return backToUDP
	}
	t.pauses = backoff{}
	return keepTLS
}

// loses reports whether TLS has neither carried all that there was without a stall, nor been faster.
func (t *trial) loses(tls span) bool {
	wanted := margin
	if t.rival.slow() {
		wanted = slowMargin
	}
	return (tls.Limited > tls.length/10 || tls.stalled) && tls.rate() < wanted*t.rival.rate()
}

// begin takes a tunnel that has just opened, and reports whether the links should try it at once.
func (t *trial) begin(now time.Time) bool {
	t.running, t.wantAt = now.Sub(t.wantAt) <= handshakeTimeout, time.Time{}
	if t.running && t.rival.limited() && !t.rival.lossy() {
		t.running, t.rehearsal = false, newRehearsal(now, t.rival)
	}
	return t.running
}

// restart forgets what another route carried.
func (t *trial) restart(tunnelled bool) {
	t.start, t.current, t.held, t.count, t.run = time.Time{}, span{}, 0, 0, span{}
	t.running, t.rehearsal = t.running && tunnelled, nil
}
