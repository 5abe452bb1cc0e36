package core

import (
	"fmt"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// The guard bears one bad disk. A replica may also have evidence that its own is old, and then asks whether its peers
// make up for that. If they do not, the group has gone back, and its leader must hold the store before it serves.

// Evidence is why a disk counts as old.
type Evidence uint8

// The kinds of evidence, the weaker first.
const (
	Copied   Evidence = 1 + iota // it may still be the latest
	WentBack                     // its token is of a longer log
)

// Doubt outlasts a reboot. The zero value is none.
type Doubt struct {
	Evidence Evidence
	Reached  raftlog.Position // the log's end by the token
	Unmended bool             // no peer is known to have all that it had
}

func (r *Replica) keepDoubt(d Doubt) {
	if d == r.doubt || r.halted != nil {
		return
	}
	r.doubt = d
	if err := r.world.SaveDoubt(d); err != nil {
		r.halt(fmt.Errorf("noting that the replica's disk may be old: %w", err))
	}
}

// weighDoubt comes before a start forgets the token. A restore holds its store by itself.
func (r *Replica) weighDoubt(c Config) {
	d := c.Doubt
	if r.doubt = d; c.Token.Process != 0 && r.log.end().Before(c.Reached) && d.Reached.Before(c.Reached) && r.unusedFounder() == 0 {
		d.Evidence, d.Reached = WentBack, c.Reached
	}
	r.keepDoubt(d)
}

// judgeDoubt follows both peers' greetings. Two sound peers have every commit, and one has if its log is long enough.
func (r *Replica) judgeDoubt() {
	d, sound, reached := r.doubt, 0, false
	for _, p := range r.peers {
		if !p.isAbsent() && p.holds.bound && !p.holds.doubts {
			sound++
		}
		reached = reached || !p.isAbsent() && !p.holds.end.Before(d.Reached)
	}
	mended := sound == 2 || d.Evidence == Copied && sound == 1 || d.Evidence == WentBack && reached
	d.Unmended = d.Unmended || d.Evidence != 0 && !mended
	r.keepDoubt(d)
}

// endMendedDoubt follows each sync, so no doubt outlasts the recovery of a disk that the peers have mended.
func (r *Replica) endMendedDoubt() {
	if r.recovered() && !r.doubt.Unmended {
		r.keepDoubt(Doubt{})
	}
}

// tickDoubt also ends a doubt once the store is held.
func (r *Replica) tickDoubt() {
	r.endMendedDoubt()
	held := r.heldIn != 0 && r.heldIn == r.log.Term || r.peers[0].report.Held || r.peers[1].report.Held
	if r.counts() && held {
		r.keepDoubt(Doubt{})
	}
}

func (r *Replica) unmended() Evidence {
	if !r.doubt.Unmended {
		return 0
	}
	return r.doubt.Evidence
}

// AskOld tells a leader why it must hold the store, or 0 if it need not.
func (r *Replica) AskOld() Evidence {
	if r.heldIn == r.log.Term {
		return 0
	}
	return max(r.unmended(), r.peers[0].stamp.Old, r.peers[1].stamp.Old)
}

// NoteHeld says that the leader of a term has committed a hold.
func (r *Replica) NoteHeld(term uint64) { r.heldIn = term }

// reportsHeld goes on until no replica asks for a hold any more.
func (r *Replica) reportsHeld() bool {
	if r.unmended()|r.peers[0].stamp.Old|r.peers[1].stamp.Old == 0 || r.heldIn != r.log.Term {
		r.heldIn = 0
	}
	return r.heldIn != 0
}
