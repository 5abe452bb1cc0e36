package core

import (
	"slices"
	"sync"
)

// A replica that is slow, far behind or being filled stays in, since a death would stop a group that had done without it.
// It need only *hear of* each entry. So a leader whose entry is on two disks *tells* the third replica its tip, which is
// then a floor: the third helps no log to lead, commit or answer a read that lacks it. Two disks have every such floor, so
// any survivor reaches it unless that one has gone back.
//
// The floor is in memory, and is dropped as a replica goes out. One that comes in again takes both peers' ends.
// That the entry was decided is remembered for longer: see decided.go.

// listener is all that it takes to hear of an entry. The zero value hears of none.
type listener struct {
	leader    Machine
	link      linkID
	term      uint64
	ends      [3]tip // the log's, and the floors
	heardOf   tip
	decided   Decision
	witnessed Decision
}

// telling is a leader's word that two disks have an entry.
type telling struct {
	from  Machine
	link  linkID
	entry tip
}

// hear refuses an entry that only a leader which has gone back, or been replaced, could tell of.
func (l *listener) hear(t telling, world World) bool {
	outranks := func(known tip) bool { return t.entry.Before(known.Position) || t.entry.rivals(known) }
	if l.term == 0 || t.from != l.leader || t.link != l.link || t.entry.Term != l.term || outranks(l.heardOf) || slices.ContainsFunc(l.ends[:], outranks) {
		return false
	}
	if l.decided.Entry.Before(t.entry.Position) {
		if l.decided.Entry = t.entry; world.SaveDecided(l.decided, l.witnessed) != nil { // the replica halts at its own next try
			return false
		}
	}
	l.heardOf = t.entry
	world.Send(l.leader, Control, frame{kind: kindHeardOf, link: l.link, entry: t.entry}.encode())
	return true
}

// listener needs all that Raft has taken to be in the log. A replica that offers to pair may have saved its partner, and
// the next process would then stay in without the floor.
func (r *Replica) listener() listener {
	leader := r.leader()
	if leader == 0 || leader == r.id || r.out || r.leftOut != nil || !r.peer(leader).greeted {
		return listener{heardOf: r.heardOf, decided: r.decided}
	}
	p := r.peer(leader)
	return listener{r.machineOf(p), p.link, r.log.Term, [3]tip{r.log.tip(), r.peers[0].floor, r.peers[1].floor}, r.heardOf, r.decided, r.witnessed}
}

func (r *Replica) hearOf(t telling) {
	r.Flush()
	l := r.listener()
	l.hear(t, r.world)
	r.takeHeard(l)
}

func (r *Replica) takeHeard(l listener) {
	if r.heardOf = l.heardOf; r.decided != l.decided {
		r.keepDecided(l.decided)
	}
}

// missesHeard reports whether a log with some end lacks what this replica has heard of. No rival outranks that.
func (r *Replica) missesHeard(end tip) bool {
	return end.Before(r.heardOf.Position) || end.rivals(r.heardOf)
}

func (r *Replica) isBehind() bool { return r.missesHeard(r.log.tip()) }

// tell sends a leader's last entry that two disks have to a peer that has yet to hear of it.
func (r *Replica) tell(p *peer) {
	entry := r.log.tipAt(r.log.Commit)
	if ack := r.other(p).ack; ack.GetTerm() == r.log.Term && ack.GetIndex() > entry.Index {
		entry = r.log.tipAt(ack.GetIndex())
	}
	if r.leads() && entry.Term == r.log.Term && p.heard.Before(entry.Position) && r.leftOut != p && r.ousting() != p.id {
		r.send(p, Control, frame{kind: kindTell, entry: entry})
	}
}

// An Ear hears for a replica while that waits for its disk, and so decides nothing. The zero value is ready, and
// one Ear serves each replica that a group has in turn.
type Ear struct {
	mu       sync.Mutex
	world    World
	listener listener
	missed   telling // it came before the sync began, and may still be in the replica's queue
}

// Overhear may be given each frame as it arrives, in any goroutine. The replica must still receive that frame.
func (e *Ear) Overhear(sender Machine, encoded []byte) {
	if len(encoded) == 0 || encoded[0] != kindTell {
		return
	}
	f, err := parseFrame(encoded)
	if err != nil {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if t := (telling{sender, f.link, f.entry}); !e.listener.hear(t, e.world) {
		e.missed = t
	}
}

// AwaitDisk runs a write of the World's own, during which the replica's Ear hears for it.
func (r *Replica) AwaitDisk(write func()) {
	defer r.haltOnPanic()
	if r.Flush(); r.halted == nil {
		r.whileListening(write)
		r.Flush()
	}
}

// whileListening lets the ear hear during a wait.
func (r *Replica) whileListening(wait func()) {
	e, l := r.ear, r.listener()
	e.mu.Lock()
	if e.missed.entry != l.heardOf && e.missed.entry != r.log.tip() {
		l.hear(e.missed, r.world)
	}
	e.world, e.listener, e.missed = r.world, l, telling{}
	e.mu.Unlock()
	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		r.takeHeard(e.listener)
		e.listener = listener{}
	}()
	wait()
}
