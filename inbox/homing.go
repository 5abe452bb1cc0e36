package inbox

import (
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// A stream's home is the process that leads its shard, where its calls and files make one trip fewer.
const (
	// A process takes its own streams up to homeTakes times its share, and keeps them up to homeKeeps times.
	// homeSlack is allowed beside that, since a few streams are no load.
	homeTakes, homeKeeps = 1.25, 1.5
	homeSlack            = 128
	// A stream stays where it has connected for settleRounds, so that a short visit is not delayed.
	settleRounds = 2
	// A process that has over one part in crowdPart of a shard's streams, as its last leader does, may fill as much of their home's room in a round.
	crowdPart = 4
	// mostVisits bounds the sessions that a round looks at for streams that are not at home.
	mostVisits = 4 * mostGifts
	// A stream that comes back from a process is not sent there again for sentMemory, or until mostSent others have been.
	sentMemory = 10 * time.Minute
	mostSent   = 20_000
	// A long reply may be on its way for as long as a line of slowestLine bytes a second would take.
	slowestLine = 250
)

// departures say which streams leave a process in a round.
type departures struct {
	gifts     []gift // one for each stream that leaves to even out the load
	homes     [store.MaxShards]*home
	keeps     uint64 // the shards whose streams stay
	urgent    bool   // this machine is slow, so streams that wait in its lines leave too
	unreached string // a place that seems out of reach, if any
}

// gift has its own copy of a peer's place, which the lock guards.
type gift struct {
	to    *peer
	place string
}

// home is another process that has room for streams of its own.
type home struct {
	gift
	takes int // in this round
}

// homeRoom returns how many more streams a process may have than it has, at some times its share.
func homeRoom(p presence, all []presence, times float64) int {
	load, room := 0.0, 0.0
	for _, other := range all {
		load, room = load+float64(other.load), room+float64(other.room)
	}
	return min(int(times*(load*float64(p.room)/room+homeSlack)), p.room-p.room/surplusPart) - p.load
}

// findHomes is called with the lock held. all has the others' presences and its own.
func (d *departures) findHomes(own presence, crowded uint64, others []*peer, all []presence) {
	if homeRoom(own, all, homeKeeps) >= 0 {
		d.keeps = own.leads
	}
	for _, other := range others {
		if other.homing { // the strangers leave first
			d.keeps, other.homing = own.leads, false
		}
		if time.Since(other.sentSince) > sentMemory || len(other.sent) > mostSent {
			other.sent, other.sentSince = map[StreamID]bool{}, time.Now()
		}
		// What each knows is a round old, and the others send theirs too.
		senders := 2 * len(others)
		if other.leads&crowded != 0 {
			senders = min(senders, crowdPart)
		}
		h := &home{gift{other, other.place}, min(homeRoom(other.presence, all, homeTakes)/senders, firstGift+2*other.load, mostGifts)}
		for shard := range d.homes {
			if h.takes > 0 && (other.leads&other.led&^own.leads)>>shard&1 == 1 {
				d.homes[shard] = h
			}
		}
	}
}

// destination returns where a stream is to go now, or "".
func (d *departures) destination(stream StreamID, shard int, settled bool) string {
	var g gift
	switch h := d.homes[shard]; {
	case h != nil && !h.to.sent[stream]:
		if !settled || h.takes == 0 {
			return ""
		}
		g, h.takes, h.to.homing = h.gift, h.takes-1, true
	case len(d.gifts) > 0 && d.keeps>>shard&1 == 0 && !d.gifts[0].to.sent[stream]:
		g, d.gifts = d.gifts[0], d.gifts[1:]
	default:
		return ""
	}
	g.to.inVain++
	g.to.sent[stream] = true
	return g.place
}

// spread sends streams on their way, of which none has anything in the store.
func (in *Inbox) spread(d *departures) {
	visits, now := 0, in.peers.rounds.Add(1)
	if len(d.gifts) == 0 && d.homes == [store.MaxShards]*home{} {
		return
	}
	in.eachSession(func(s *session) bool {
		if !s.side && !s.ended && (!s.saving || s.inLine && d.urgent) && s.out.welcomed && !s.isUnderWay() {
			if to := d.destination(s.stream, store.DatabaseOf(s.stream, in.shards), now-s.round > settleRounds); to != "" {
				s.refuse(message.Refusal{Code: message.ErrMoved}, in.peers.wayTo(to))
			}
		}
		visits++
		return visits < mostVisits
	})
}

// isUnderWay is called with the lock held. It reports whether a move would cut a text or a reply, which would then begin again.
func (s *session) isUnderWay() bool {
	return s.midFrame.Load() || len(s.spools) > 0 || s.loan.long > 0 || s.out.running || time.Now().Before(s.out.long.dueBy)
}

// longReply is the last that a session has sent of more than a small frame. Buffers may hold all of it, and a source tells only now and then what it has.
type longReply struct {
	number uint64
	dueBy  time.Time
}

func (l *longReply) note(number uint64, size int64) {
	if size > smallFrame {
		*l = longReply{number, time.Now().Add(max(0, time.Until(l.dueBy)) + time.Duration(size)*time.Second/slowestLine)}
	}
}
