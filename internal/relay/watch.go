package relay

import (
	"encoding/binary"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
)

// An idle client cannot afford to test its exit, so its fastest middle watches for it. The
// middles that watch an exit take turns to ask it, and the one that gets no answer alarms
// the others, which then ask for themselves. So the cost is for each exit, not each link.
const (
	// An exit gives out turns this far apart.
	turnGap = 300 * time.Millisecond
	// These bound a middle's wait for its next turn.
	soonestTurn, latestTurn = 2 * turnGap, time.Minute
	// There is one alarm for an exit in alarmGap, and a middle raises only so many a second.
	alarmGap              = 3 * time.Second
	alarmRate, alarmBurst = 2, 10
)

// watch is a middle's part in watching one exit.
type watch struct {
	legs      int // that have asked for it
	turnAt    clock.Time
	askedAt   clock.Time
	alarmedAt clock.Time // by any middle
}

// giveTurn answers a middle that watches this exit. Asking early gets it no second turn.
func (r *Relay) giveTurn(middle *peer) {
	now := r.endpoint.Now()
	if middle.watch.turnAt <= now {
		r.lastTurn = min(max(r.lastTurn, now)+turnGap, now+latestTurn)
		middle.watch.turnAt = r.lastTurn
	}
	wait := uint16((middle.watch.turnAt - now) / time.Millisecond)
	middle.send(cell.Watch, 0, binary.BigEndian.AppendUint16(nil, wait)...)
}

func (p *peer) startWatching() {
	if p.watch.legs == 0 {
		p.takeTurnIn(soonestTurn)
	}
	p.watch.legs++
}

func (p *peer) takeTurnIn(wait time.Duration) {
	p.watch.turnAt = p.relay.endpoint.Now() + min(max(wait, soonestTurn), latestTurn)
	p.wakeBy(p.watch.turnAt)
}

func (p *peer) ask(now clock.Time) {
	p.watch.askedAt = now
	p.takeTurnIn(latestTurn) // until the answer says better
	p.send(cell.Watch, 0, 0, 0)
}

// keepWatch asks the exit when it is this middle's turn, and raises the alarm if it does not answer.
func (p *peer) keepWatch(now clock.Time) {
	w, r := &p.watch, p.relay
	if w.legs == 0 {
		return
	}
	if now >= w.turnAt {
		p.ask(now)
	}
	p.wakeBy(w.turnAt)
	if w.askedAt <= p.HeardAt() || !p.Open() || !p.silentFor(p.lateAfter()*3/4) || now-w.alarmedAt < alarmGap {
		return
	}
	w.alarmedAt = now
	if !r.alarms.Allow(now, alarmRate, alarmBurst, 1) {
		return
	}
	doc := r.config.Directory.Current()
	for _, seat := range doc.Pools().Tiers[consensus.MaxTiers-1].Seats() {
		other := r.dial(doc.Relays[seat.Index].ID)
		if other != nil && other != p {
			other.send(cell.Watch, 0, p.lane.id[:]...)
		}
	}
}

// takeAlarm believes nothing, and tests the exit. A false alarm costs its sender as much as anyone.
func (r *Relay) takeAlarm(id keys.ID) {
	exit, now := r.dialled[lane{id: id}], r.endpoint.Now()
	if exit == nil || exit.watch.legs == 0 || now-exit.watch.askedAt < turnGap {
		return
	}
	exit.watch.alarmedAt = now
	exit.ask(now)
}

// receiveWatch takes an alarm, a question or an answer, and reports whether it was in order.
func (p *peer) receiveWatch(c *cell.Cell) bool {
	switch {
	case c.Len() == len(keys.ID{}) && p.role == upstream:
		p.relay.takeAlarm(keys.ID(c.Body()))
	case c.Len() != 2:
		return false
	case p.role == upstream:
		p.relay.giveTurn(p)
	case p.role == downstream:
		p.takeTurnIn(time.Duration(binary.BigEndian.Uint16(c.Body())) * time.Millisecond)
	default:
		return false
	}
	return true
}
