package core

import (
	"cmp"
	"slices"
	"time"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// This file is the guard's rule 1. Each pair of replicas has one link, and nothing that was made for an
// earlier link is ever used. A link is not a socket, which many groups share. It is a pair of random
// numbers that every frame carries. The lower ID dials with one number, the other answers with a second
// and its greeting, and the dialer greets it back. So each greeting was made after both had left the old link.

type linkID struct{ Dialer, Acceptor uint64 }

// greeting is what a replica has synced.
type greeting struct {
	Term     uint64
	End      raftlog.Position
	Origin   uint64
	Founders [3]uint64
}

// postscript follows a greeting, unless that is an earlier release's.
type postscript struct {
	TakesPasses bool
	Bound       bool   // to its origin
	Echo        uint64 // the recipient's last pass
	Recovered   bool
}

// sequel follows a postscript, unless that is an earlier release's.
type sequel struct {
	KnowsNames, LacksStore bool
	ThirdsPass             uint64 // the last that the sender holds from the third replica
}

// report is what a replica says of itself several times a second. No vote or commit rests on it.
type report struct {
	Commit, Applied uint64
	Free            int64
	Phase           Phase
	Willing         bool // to lead
	HearsBoth       bool
}

type peer struct {
	id      ID
	link    linkID
	greeted bool    // on this link
	foreign bool    // its last greeting was of another store
	holds   holding // by its last greeting
	passes  Passes
	uptimes Uptimes
	// exposedIn is the term in which it sent a snapshot of another store, or 0.
	exposedIn uint64
	// lastUptime is from its last report on this link.
	lastUptime time.Duration
	// Since its last greeting it has held one pass from the third replica, and by its last report it has given that one another.
	heldOfThird, gaveThird uint64

	met   bool             // it has greeted this process, and taken its pass
	floor raftlog.Position // its end, until this log reaches it

	report   report
	heardAt  int
	missed   *changes // what has been cut from the log that it may lack
	outgoing *outgoing
	lastCopy uint64 // the number of the last snapshot that it began to send on this link
	stopwatch
}

func (r *Replica) peer(id ID) *peer {
	if r.peers[0].id == id {
		return r.peers[0]
	}
	return r.peers[1]
}

func (r *Replica) dials(p *peer) bool { return r.id < p.id }

func (r *Replica) silent(p *peer) bool { return r.now-p.heardAt > silentTicks }

// dropLink must follow a Flush, or what Raft has yet to send would go out on the next link.
func (r *Replica) dropLink(p *peer) {
	p.link, p.greeted, p.lastCopy, p.lastUptime, p.stopwatch = linkID{}, false, 0, 0, stopwatch{}
	r.endOutgoing(p, false)
	if r.incoming != nil && r.incoming.from == p {
		r.incoming = nil
	}
}

// reopen begins a new link. An acceptor can only ask for one, by greeting on none.
func (r *Replica) reopen(p *peer) {
	if r.dropLink(p); r.dials(p) {
		p.link.Dialer = r.rand.Uint64() | 1
	}
	r.tickLink(p)
}

func (r *Replica) reopenBoth() {
	for _, p := range r.peers {
		r.reopen(p)
	}
}

// tickLink repeats this side's part of opening a link.
func (r *Replica) tickLink(p *peer) {
	switch {
	case p.greeted || r.halted != nil:
	case r.dials(p):
		r.world.Send(p.id, Control, frame{kind: kindDial, link: p.link}.encode())
	default:
		r.greet(p, p.link)
	}
}

func (r *Replica) greet(p *peer, link linkID) {
	mine := greeting{Term: r.log.Term, End: r.log.end(), Origin: r.log.Origin, Founders: r.log.Founders}
	more := postscript{TakesPasses: true, Bound: r.holding().bound, Echo: p.passes.Held, Recovered: r.recovered()}
	last := sequel{KnowsNames: true, LacksStore: r.lacksStore(), ThirdsPass: r.other(p).passes.Held}
	r.world.Send(p.id, Control, frame{kind: kindGreeting, link: link, greeting: mine, postscript: more, sequel: last}.encode())
}

func (r *Replica) send(p *peer, class Class, f frame) {
	if f.link = p.link; p.greeted && r.halted == nil {
		f.stamp = stamp{Uptime: r.world.Uptime(), Echo: p.lastUptime}
		r.world.Send(p.id, class, f.encode())
	}
}

func (r *Replica) sendReports() {
	r.unreported = 0
	for _, p := range r.peers {
		r.sendReport(p)
	}
}

func (r *Replica) sendReport(p *peer) {
	third := r.other(p).passes
	r.send(p, Control, frame{kind: kindReport, report: r.report(), timing: r.timingFor(p), exchange: exchange{p.passes.Given, p.passes.Held}, gaveThird: third.Given, thirdsPass: third.Held})
}

func (r *Replica) report() report {
	return report{
		Commit: r.log.Commit, Applied: r.applied.Index, Free: r.free, Phase: r.phase(),
		Willing: r.phase() == Current && !r.leaving && !r.stuck(), HearsBoth: !slices.ContainsFunc(r.peers[:], r.silent),
	}
}

// Receive takes a frame from another replica, and keeps its memory. It ignores one that it cannot read.
func (r *Replica) Receive(from ID, encoded []byte) {
	defer r.haltOnPanic()
	f, err := parseFrame(encoded)
	p := r.peer(from)
	if err != nil || p.id != from || r.halted != nil || r.stopping {
		return
	}
	// Its ends may be on different links after a second process has spoken for one, and a replica may be bound after its greeting.
	if p.greeted && (f.link != p.link && r.silent(p) || r.holding().excludes(p.holds)) {
		r.Flush()
		r.reopen(p)
	}
	if f.kind == kindDial || f.kind == kindGreeting {
		if r.Flush(); r.halted == nil {
			r.open(p, f)
		}
		return
	} else if f.link != p.link || !p.greeted {
		return
	} else if r.fellBehind(p, f.stamp) {
		r.Flush()
		r.wait()
		r.reopenBoth()
		return
	}
	p.heardAt = r.now
	switch f.kind {
	case kindRaft:
		if f.message.From, f.message.To = new(from), new(r.id); r.sharesStore(p, f.message) {
			r.step(f.message)
		}
	case kindReport:
		p.report, p.told, p.toldAt, p.gaveThird = f.report, f.timing, r.now, f.gaveThird
		p.heldOfThird = cmp.Or(p.heldOfThird, f.thirdsPass) // a later one could always be ahead of what the third reports
		r.readStamp(p, f.stamp)
		r.readExchange(p, f.exchange)
	case kindPiece:
		r.receivePiece(p, f.piece, f.writes)
	case kindReceipt:
		r.receiveReceipt(p, f.receipt)
	}
}

// open takes a step of opening a link.
func (r *Replica) open(p *peer, f frame) {
	switch dials := r.dials(p); {
	case f.kind == kindDial:
		if !dials && f.link.Dialer != p.link.Dialer {
			r.dropLink(p)
			p.link = linkID{f.link.Dialer, r.rand.Uint64() | 1}
			r.greet(p, p.link)
		}
	case !dials:
		if !p.greeted && f.link == p.link && p.link.Acceptor != 0 {
			r.readGreeting(p, f)
		}
	case !p.greeted:
		if f.link.Dialer == p.link.Dialer {
			r.greet(p, f.link)
			r.readGreeting(p, f)
		}
	case f.link == p.link: // it has not had the answer
		r.greet(p, p.link)
	default:
		r.reopen(p)
	}
}
