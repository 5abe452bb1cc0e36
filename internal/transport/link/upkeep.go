package link

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/pace"
)

// Probes and repeated Hellos take turns, so that their number follows a node's traffic and not the
// number of links that wait. Each line of turns has upkeepPart of the packets that the node reads, on top of a floor.
const (
	upkeepPart, leastUpkeep = 1.0 / 8, 50 // a second
	// A report may wait for a ride so many times as long as packets wait at this node, or on the way.
	waitPerLateness, waitPerQueue = 8, 2
	// If either end is short of CPU it may wait busyAckDelay, or busyBulkDelay once a transfer has its grant.
	busyAckDelay, busyBulkDelay = 350 * time.Millisecond, 120 * time.Millisecond
	// If either end sheds, a report on chat may wait shedAckDelay, unless the link has lately lost a packet.
	shedAckDelay    = 800 * time.Millisecond
	longestAckDelay = 600 * time.Millisecond
)

// upkeep keeps strangers from using up listed relays' turns, and dead peers those of a link that has only lost a packet.
type upkeep struct {
	strangers, listed struct{ first, repeated pace.Turns }
}

// hasTurn reports whether the link may probe now, and otherwise sets its timer.
func (l *Link) hasTurn() bool {
	e, rep := l.endpoint, &l.repair
	if rep.turnAt == 0 {
		lines := &e.upkeep.strangers
		if l.identity() != nil {
			lines = &e.upkeep.listed
		}
		line := &lines.first
		if rep.probes > 0 {
			line = &lines.repeated
		}
		at, booked := line.Book(e.now, leastUpkeep+upkeepPart*e.access.packetRate)
		if !booked {
			l.wakeBy(clock.Lazy(at))
			return false
		}
		rep.turnAt = at
	}
	if rep.turnAt > e.now {
		l.wakeBy(clock.Lazy(rep.turnAt))
		return false
	}
	rep.turnAt = 0
	return true
}

// ackWait returns how long the peer may keep its report on the next packet, in the hope of a ride. The wait is
// short if a new grant is needed or a loss is likely. It grows where packets wait, so that delay lowers the work.
func (l *Link) ackWait(bulk bool) time.Duration {
	e, out, lost := l.endpoint, &l.out, l.repair.newestLost
	if bulk && out.held[Bulk] {
		if l.ShortOfCPU() && e.now-out.heldAt > grantLife {
			return busyBulkDelay
		}
		return ackDelay
	}
	wait, lossy := longAckDelay, out.counter < newPackets || lost != 0 && out.counter-lost < cleanPackets
	if !bulk && (out.held[Chat] || lossy || l.repair.probes > 0) {
		wait = ackDelay
	}
	if !bulk && l.Sheds() && !l.lostLately() && !out.held[Chat] {
		return shedAckDelay
	} else if l.ShortOfCPU() {
		wait = busyAckDelay
	}
	slowness := waitPerLateness * e.access.lateness
	if e.now-out.grantedAt < grantMemory {
		slowness = max(slowness, waitPerQueue*l.traffic.Queue)
	}
	return max(wait, min(slowness, longestAckDelay))
}

// ShortOfCPU reports whether either end is. The link then trades delay for fewer packets and wake-ups.
func (l *Link) ShortOfCPU() bool { return l.endpoint.ShortOfCPU() || l.PeerIsShortOfCPU() }

// PeerIsShortOfCPU reports whether the peer has lately said that it is.
func (l *Link) PeerIsShortOfCPU() bool {
	return l.in.peerIsBusy && l.endpoint.now-l.heardAt < grantMemory
}

// ShortOfCPU reports whether packets lie unread for longer than the naps of a calm node explain, or would but for its grants.
func (e *Endpoint) ShortOfCPU() bool { return e.access.lateness > calmLateness || e.access.cpu.binds() }
