package link

import (
	"cmp"
	"time"

	"lanternpost/internal/base/clock"
)

// Bulk leaves in trains: runs of packets that cost each host one wake-up, one pass through its kernel and one report.
const (
	// A train takes at most trainTime of the path, and follows the last within trainGap.
	trainTime, trainGap = 4 * time.Millisecond, 40 * time.Millisecond
	mostTrain           = batchSize // packets
	// The small grants of a peer that is short of CPU would shorten trains, and so make each cell dearer for it.
	// It is sent whole trains less often instead, and its own queue is not taken for a narrow path.
	busyTrainTime, busyTrainGap = 60 * time.Millisecond, 450 * time.Millisecond
	// So many packets may be put down to its full socket. That is few, since a policer of trains looks the same.
	mostExcused = 2 * mostTrain
	// gatherTime is the least that a relay's bulk waits for a whole train. The wait ends at a shared wake-up.
	gatherTime = 4 * time.Millisecond
)

// heldByPeersCPU reports whether bulk is limited by the grant of a peer that is short of CPU, and not by the path.
func (l *Link) heldByPeersCPU() bool {
	return l.in.peerIsBusy && l.out.grants[Bulk] < l.controller().Rate()
}

// train returns how many bytes of bulk to save up and send together, at a rate.
func (l *Link) train(rate float64) float64 {
	onPath, gap := trainTime, trainGap
	if l.heldByPeersCPU() {
		onPath, gap = busyTrainTime, busyTrainGap
	}
	line := l.endpoint.access.out.Rate()
	if l.Capacity > 0 {
		line = min(line, float64(l.Capacity)/8)
	}
	return min(line*trainTime.Seconds(), l.controller().Rate()*onPath.Seconds(), rate*gap.Seconds(), float64(mostTrain-l.path.shortened)*MaxPacket)
}

// joinsChatTrain reports whether the packet of chat that has just been sealed is one of several that leave together.
// Only a busy conversation has such, and only a short CPU makes them worth the risk of being dropped together.
func (l *Link) joinsChatTrain() bool {
	e, n := l.endpoint, len(l.endpoint.outbox)
	if l.repair.flight.Len() == 0 || !l.ShortOfCPU() {
		return false
	}
	leads := len(e.outbox[n-1].Data) > basePacket-sealedSize && l.out.front(Chat) != nil
	return leads || n > 1 && e.outbox[n-2].Train && e.outbox[n-2].Addr == l.addr
}

// arrivedInTrain takes a packet that the peer has acknowledged. Trains grow back by the packets that
// arrive. Under a busy peer's trickle that would take minutes, so there they grow by the second.
func (l *Link) arrivedInTrain(p *sentPacket) {
	const perPacket, perSecond, most = 1.0 / 64, 3, 0.25
	path, growth := &l.path, float32(0)
	path.offload.delivered(p.inTrain, &l.endpoint.offloaded)
	if l.heldByPeersCPU() {
		growth = float32(min(perSecond*MaxPacket/l.out.grants[Bulk], most))
		path.offload.retry(growth / perSecond)
	}
	path.shortened, path.excused = max(path.shortened-max(growth, perPacket), 0), max(path.excused-2*perPacket, 0)
}

// lostFromTrain takes a packet that never arrived. Unless it has an excuse, trains shorten and lose their credit.
func (l *Link) lostFromTrain(p *sentPacket) {
	path := &l.path
	if path.overflowed = l.heldByPeersCPU() && path.excused < mostExcused; path.overflowed {
		path.excused++
		path.offload.refund(p.inTrain)
	} else {
		path.offload.lost(p.inTrain, &l.endpoint.offloaded)
	}
}

// Train returns how many cells of bulk the link sends together. It is at least one.
func (l *Link) Train() int { return max(int(l.train(l.Rate(Bulk))/MaxPacket), 1) }

// gathering reports whether a relay's bulk should wait for more to fill its train. A line
// spreads out the train that it is given, so without this each hop would shorten it.
func (l *Link) gathering(train float64) bool {
	out, now := &l.out, l.endpoint.now
	if l.endpoint.key == nil || l.Measuring || out.leaving || out.overdue != nil || out.first[Bulk].Len()+out.tails.Len() > 0 {
		return false
	}
	missing := int(train / MaxPacket)
	for f := range out.rings[Bulk].all {
		if missing -= f.cells.Len(); missing <= 0 {
			break
		}
	}
	out.gatherUntil = cmp.Or(out.gatherUntil, clock.Lazy(now+gatherTime))
	if missing > 0 && now < out.gatherUntil {
		l.wakeBy(out.gatherUntil)
		return true
	}
	out.leaving, out.gatherUntil = true, 0
	return false
}
