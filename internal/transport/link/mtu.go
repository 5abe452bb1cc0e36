package link

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/cell"
)

const (
	firstMTUProbeGap, longestMTUProbeGap = time.Second, 10 * time.Minute
	// A probe costs what so many cuts do, so a link that carries only a first message never sends one.
	cutsForProbe = 6
	// A path that has been wide counts as narrow again after so many large packets are lost in a row.
	blackHoleLosses = 3
	// A node counts as wide while this share of its recent links have carried large packets.
	wideShare, wideGain = 0.75, 1.0 / 8
)

// mtu is what a link knows of whether its path carries large packets: those over basePacket (RFC 8899).
// Until then it sends large cells in pieces, so cells have the same sizes on every path.
type mtu struct {
	state mtuState
	// arrived is the newest large packet that has.
	arrived uint64
	lost    int // large packets since then
	cuts    int
	probeAt clock.Time
	gap     time.Duration // before probeAt
}

type mtuState uint8

const (
	// untried is taken for wide if both nodes are, since most links carry too little to repay a probe.
	untried mtuState = iota
	wide
	narrow
)

// packetLimit returns the size of the largest packet that the link may send.
func (l *Link) packetLimit() int {
	if state := l.path.mtu.state; state == wide || state == untried && l.in.peerIsWide && l.endpoint.isWide() {
		return MaxPacket
	}
	return basePacket
}

// needsNoFragments reports whether the path is wide, or is taken to be and has lost nothing.
func (l *Link) needsNoFragments() bool {
	return l.path.mtu.state == wide || l.packetLimit() == MaxPacket && l.repair.probes == 0 && l.repair.newestLost == 0
}

// isLarge reports whether a packet of this size on the wire needs a wide path.
func (l *Link) isLarge(size int) bool { return size > wireSize(l.addr, nil)+basePacket }

func (e *Endpoint) isWide() bool { return e.wideLinks > wideShare }

// probeMTU follows a cut with a large Ping, if it is time. The packets behind it soon show whether it was lost.
func (l *Link) probeMTU() {
	m, now := &l.path.mtu, l.endpoint.now
	if m.cuts++; now < m.probeAt || m.cuts < cutsForProbe {
		return
	}
	m.gap = min(max(4*m.gap, firstMTUProbeGap), longestMTUProbeGap)
	m.probeAt = now + m.gap
	l.launchPing(cell.MaxBody)
}

func (l *Link) largeArrived(counter uint64) {
	if counter > l.path.after {
		l.judgeMTU(wide)
		l.path.mtu = mtu{state: wide, arrived: max(l.path.mtu.arrived, counter)}
	}
}

// largeLost falls back to pieces if the path seems narrow. It reports
// whether that or a path that had yet to carry one explains the loss, which then says nothing of congestion.
func (l *Link) largeLost(counter uint64) (excused bool) {
	m := &l.path.mtu
	if counter > max(m.arrived, l.path.after) {
		if m.lost++; m.lost >= blackHoleLosses || m.arrived == 0 {
			l.judgeMTU(narrow)
		}
	}
	return m.arrived == 0 || m.state == narrow && counter > m.arrived
}

// judgeMTU counts a link's first result towards the node's. A relay goes only by listed peers.
func (l *Link) judgeMTU(state mtuState) {
	if e := l.endpoint; l.path.mtu.state == untried && (e.key == nil || l.identity() != nil) {
		e.wideLinks *= 1 - wideGain
		if state == wide {
			e.wideLinks += wideGain
		}
	}
	l.path.mtu.state = state
}
