package core

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// No replica can tell that its own disk is old, so every start is suspect. These rules allow one bad disk
// at a time, until its replica has recovered. journal/replication.md says what fails without each.
//
//  1. Use one link for each pair, which begins with greetings: see link.go.
//  2. Wait at every start until both peers have greeted, and hold a pass from this process.
//  3. Meanwhile take their terms, and count the vote in that term as spent.
//  4. Keep each peer's end as a floor until the log reaches it. Neither ask for nor give a vote below it.
//  5. Cease to lead on finding that a peer has less than it has acknowledged.
//  6. Skip rules 2 to 4 if a token shows that the disk has every sync since the machine booted.
//  7. Begin again at rule 2 on finding that a peer holds another process's pass, and join no such process: see passes.go.
//  8. Begin again at rule 2 on finding that this machine's uptime has fallen behind a peer's: see uptime.go.

// lostTicks is how long a replica stays below a floor, with no leader, before it asks for new greetings.
const lostTicks = 3 * electionTicks

// start is rule 6.
func (r *Replica) start(c Config) {
	kept, found := c.Token, r.log.Token
	r.log.Token = raftlog.Token{Process: r.rand.Uint64() | 1}
	if r.identify(c.Name); kept.Process != 0 && kept.Process == found.Process && kept.Syncs <= found.Syncs {
		for i, p := range r.peers {
			p.passes, p.uptimes = c.Passes[i], c.Uptimes[i]
		}
		r.join()
	} else {
		r.wait()
	}
	r.rewrite()
}

// wait begins rules 2 and 3. The links must then be opened anew.
func (r *Replica) wait() {
	r.node, r.log.Vote = nil, r.id
	for _, p := range r.peers {
		p.met, p.foreign = false, false
	}
	r.saveToken(raftlog.Token{})
	for _, p := range r.peers {
		r.keepUptimes(p, Uptimes{})
	}
	r.review()
}

func (r *Replica) saveToken(token raftlog.Token) {
	if err := r.world.SaveToken(token); err != nil {
		r.halt(fmt.Errorf("keeping the replica's token: %w", err))
	}
}

// readGreeting is rules 2 to 5, and 7. It refuses the link to a replica of another store.
func (r *Replica) readGreeting(p *peer, f frame) {
	g := f.greeting
	p.holds, p.heldOfThird = f.holding(), f.sequel.ThirdsPass
	if p.foreign = p.staysExposed() || r.holding().excludes(p.holds); p.foreign {
		p.met, p.floor = false, raftlog.Position{}
		r.joinIfMet()
		return
	} else if p.supplanted(f.postscript.Echo) || r.node != nil && r.torn() {
		r.wait()
		r.reopenBoth()
		return
	} else if r.mustShareOrigin(p) {
		r.take(p.holds)
		return
	}
	if r.learnFounders(); !f.postscript.Recovered { // it may be another machine, and its floors guard what this one may have lost
		r.keepUptimes(p, Uptimes{})
	}
	deposed := r.overrates(p, g.End)
	if deposed {
		r.join()
	}
	p.link, p.greeted, p.met, p.heardAt = f.link, true, p.met || !f.postscript.TakesPasses, r.now
	if !r.recovered() {
		p.floor = g.End
	}
	if r.renewPasses(); r.node == nil {
		r.log.Term, r.log.Vote = max(r.log.Term, g.Term), r.id
		r.save(r.file.Append, nil)
		r.joinIfMet()
	}
	if r.halted != nil {
		return
	}
	r.synced()
	r.sendReport(p)
	if deposed { // it stands at once, and despite the lease that it was given itself
		_ = r.node.Step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(r.id)})
	}
}

// joinIfMet ends the wait of rule 2. A peer with another store has nothing of this one, just as if its disk were empty.
func (r *Replica) joinIfMet() bool {
	a, b := r.peers[0], r.peers[1]
	met := a.met && (b.met || b.foreign) || b.met && a.foreign
	if !met || r.torn() || r.replaced(a) || r.replaced(b) || r.unvouched(a) || r.unvouched(b) || r.node != nil || r.halted != nil {
		return false
	} else if r.strays() {
		r.halt(errStray)
		return false
	}
	r.join()
	r.learnFounders()
	r.synced()
	return true
}

// progress returns a leader's record of a peer.
func (r *Replica) progress(p *peer) (found tracker.Progress) {
	if r.leads() {
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == p.id {
				found = progress
			}
		})
	}
	return found
}

// overrates is rule 5. An entry of the leader's own term is one of its own, even if it has been cut since.
func (r *Replica) overrates(p *peer, end raftlog.Position) bool {
	match := r.progress(p).Match
	return match > 0 && (end.Index < match || !r.log.holds(end) && end.Term != r.log.Term)
}

func (r *Replica) belowFloor(end raftlog.Position) bool {
	return end.Before(r.peers[0].floor) || end.Before(r.peers[1].floor)
}

func (r *Replica) recovered() bool { return r.node != nil && !r.belowFloor(r.log.end()) }

// forbids is rule 4, for messages in both directions. An entry that a snapshot has shown to be committed is a floor too.
func (r *Replica) forbids(m *pb.Message) bool {
	asks := m.GetType() == pb.MsgVote || m.GetType() == pb.MsgPreVote
	end := raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	return asks && (r.belowFloor(end) || end.Before(r.handed.Ahead) || r.isHeld() && end == r.log.end())
}

// synced follows every sync, and comes before any message that rests on it.
func (r *Replica) synced() {
	for _, p := range r.peers {
		if !r.log.end().Before(p.floor) {
			p.floor = raftlog.Position{}
		}
	}
	if r.recovered() {
		r.saveToken(r.log.Token)
	}
}

// tickGuard is the end of rule 4. A floor may be an entry that nobody has any more.
func (r *Replica) tickGuard() {
	if r.node == nil || r.recovered() || r.view.Leader != 0 {
		r.lostFor = 0
	} else if r.lostFor++; r.lostFor%lostTicks == 0 {
		r.reopenBoth()
	}
}
