package tunnel

import (
	"net/netip"
	"time"
)

const (
	// A link that has had no answer for copySilence is tried at the entry's other UDP
	// addresses too, and after tunnelSilence through a new tunnel.
	copySilence, tunnelSilence = 300 * time.Millisecond, time.Second
	// A report of silence holds for this long, in case its link has closed.
	reportLife = 500 * time.Millisecond
	// While TLS is in use, a few datagrams are copied to UDP now and then. An answer
	// within probeLife shows that UDP works both ways.
	probeCopies, probeLife = 3, 3 * time.Second
	// A router can lose one port while others work. So once UDP has been in doubt for portSilence,
	// the client tries a new port, and again after pauses that grow to longestPortPause.
	portSilence, longestPortPause = 5 * time.Second, 30 * time.Second

	// A route stays on TLS for a while before it probes. The stay grows each time that UDP soon fails again.
	stayAfterSilence, stayAfterTrial, longestStay = time.Second, 30 * time.Second, 10 * time.Minute
)

// Report is what one link to an entry has seen since its last report.
type Report struct {
	// Silence is how long the entry has left the link unanswered.
	Silence time.Duration
	// Allowance is how much of a silence the user's slow line explains. Another route would cross the same line.
	Allowance time.Duration
	// Queued says that a large packet has waited on its way, in either direction, for longer than jitter explains.
	Queued bool
	Traffic
}

// route decides how datagrams travel to one entry: by UDP to one of its addresses, or
// by TLS. It goes by whether the links are answered, since a datagram that arrives says
// nothing of the other direction. It is pure, and is handed the time.
type route struct {
	udp        netip.AddrPort // in use, or last used
	tunnelled  bool
	switches   int // those after which links should measure the path anew
	switchedAt time.Time

	workedAt   time.Time // when a link was last answered, or the route switched
	silence    time.Duration
	allowance  time.Duration
	opening    time.Duration // the allowance that a new tunnel has earned by a slow handshake
	reportedAt time.Time
	heardSince bool // a datagram has come from udp since that report

	doubtedAt time.Time // since when UDP has not worked, or zero
	ports     backoff

	dials    backoff
	stay     time.Duration
	leftTLS  time.Time
	probeAt  time.Time
	probedAt time.Time
	probes   int // copies left to send
	trial    trial
}

// backoff spaces out tries.
type backoff struct {
	pause time.Duration
	next  time.Time
}

// try reports whether a try is allowed now, and if so counts it.
func (b *backoff) try(now time.Time, least, most time.Duration) bool {
	if now.Before(b.next) {
		return false
	}
	b.pause = min(max(2*b.pause, least), most)
	b.next = now.Add(b.pause)
	return true
}

func (r *route) silent(now time.Time, least time.Duration) bool {
	return r.silence >= least+r.allowance && now.Sub(r.reportedAt) < reportLife
}

// report takes a link's report, and says whether a new tunnel is wanted.
func (r *route) report(now time.Time, report Report) (wantsTunnel bool) {
	if report.Silence == 0 {
		r.workedAt = now
		if now.Sub(r.switchedAt) > r.opening {
			r.opening = 0
		}
		if !r.tunnelled {
			r.doubtedAt, r.ports = time.Time{}, backoff{}
		}
		if now.Sub(r.switchedAt) > tunnelSilence {
			r.dials = backoff{}
		}
	}
	r.silence, r.reportedAt, r.heardSince = min(report.Silence, now.Sub(r.workedAt)), now, false
	r.allowance = max(report.Allowance, r.opening)
	switch r.trial.add(now, report, r.tunnelled) {
	case tryTLS:
		return true
	case moveToTLS:
		r.startTrial(now)
	case keepTLS:
		r.stayOnTLS(now, stayAfterTrial)
	case backToUDP:
		r.switchTo(now, false)
		r.switches-- // TLS was no faster, so its rate is a better guess than a new start
	}
	return r.silent(now, tunnelSilence)
}

// mayDial limits how often tunnels are opened while none works.
func (r *route) mayDial(now time.Time) bool { return r.dials.try(now, time.Second, 8*time.Second) }

// wantsNewPort is asked while UDP is in doubt. udpAt is when it last worked for any entry.
func (r *route) wantsNewPort(now, udpAt time.Time) bool {
	if r.doubtedAt.IsZero() {
		r.doubtedAt = now
	}
	return min(now.Sub(r.doubtedAt), now.Sub(udpAt)) >= portSilence && r.ports.try(now, 2*portSilence, longestPortPause)
}

// opened is told of a new tunnel, and reports whether the route now uses it.
func (r *route) opened(now time.Time) bool {
	switch {
	case r.tunnelled:
		r.switchTo(now, true)
	case r.silent(now, tunnelSilence):
		r.switchTo(now, true)
		r.stayOnTLS(now, stayAfterSilence)
	case r.trial.begin(now):
		r.startTrial(now)
	}
	return r.tunnelled || r.trial.underWay()
}

// timeOpening takes how long the tunnel in use took to open. A link needs several such times to be answered through it.
func (r *route) timeOpening(took time.Duration) {
	const trips = 3
	if r.opening = 0; took > tunnelSilence {
		r.opening = trips * took
	}
}

func (r *route) startTrial(now time.Time) {
	r.switchTo(now, true)
	r.probeAt = now.Add(stayAfterTrial)
}

func (r *route) stayOnTLS(now time.Time, least time.Duration) {
	if now.Sub(r.leftTLS) > time.Minute+r.stay {
		r.stay = 0
	}
	r.stay = min(max(4*r.stay, least), longestStay)
	r.probeAt = now.Add(r.stay)
}

func (r *route) switchTo(now time.Time, tunnelled bool) {
	if r.tunnelled && !tunnelled {
		r.leftTLS = now
	}
	r.tunnelled, r.switchedAt, r.workedAt, r.silence = tunnelled, now, now, 0
	r.probes, r.probedAt = 0, time.Time{}
	r.switches++
	r.trial.restart(tunnelled)
}

// copies reports whether the next datagram goes to every UDP address as well. noTunnel
// says that none is open.
func (r *route) copies(now time.Time, noTunnel bool) bool {
	if r.tunnelled && r.switchedAt.IsZero() { // it began on TLS, because UDP had failed for another entry
		r.switchedAt = now
	}
	if r.tunnelled && !now.Before(r.probeAt) {
		r.probes, r.probeAt = probeCopies, now.Add(min(max(now.Sub(r.switchedAt)/2, time.Second), time.Minute))
	}
	switch {
	case !r.tunnelled:
		return r.silent(now, copySilence)
	case r.probes > 0:
		r.probes--
	case !noTunnel && !r.silent(now, tunnelSilence):
		return false
	}
	r.probedAt = now
	return true
}

// heard is told of a UDP datagram from one of the entry's addresses.
func (r *route) heard(now time.Time, from netip.AddrPort) {
	switch {
	case !r.tunnelled && from == r.udp:
		r.heardSince = true // so that a slower copy's answer moves nothing
	case r.tunnelled && now.Sub(r.probedAt) < probeLife, !r.tunnelled && !r.heardSince && r.silent(now, copySilence):
		r.udp = from
		r.switchTo(now, false)
	}
}
