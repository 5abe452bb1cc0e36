package replica

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/mesh"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// staleAfter is the age at which a status shows that its replica is stuck in a write to the log.
const staleAfter = 2 * time.Second

const (
	refill      = "once both other replicas are current, stop its machine, move its folder away and start it again, and they will fill it"
	keepFirst   = "first stop its machine, and copy and read its store as docs/operating-replicas.md says under \"A disk that has what the others lack\""
	shareKey    = "give every machine the same peers.key: all need a copy of one folder, without store/, and no init of their own"
	ownPeer     = "set peer and own_address in each machine's inbox.toml to its own, since a copied folder has another's"
	copyFolder  = "stop the machine that a restore has left out, move its store and its peers.map away, and give it a copy of another's folder without store/"
	touchNoDisk = "leave the other two running, and their disks alone"
)

// Status is a group as one of its replicas sees it.
type Status struct {
	// Leader is the machine that serves, or -1 if this replica knows of none.
	Leader   int
	Term     uint64
	Replicas [3]Replica // by seat
	Roster   core.Roster
	// Settled says, in a survey, that no replica of an earlier roster is needed.
	Settled  bool `json:",omitzero"`
	Origin   uint64
	Founders [3]uint64 `json:",omitzero"`
	Unused   uint64    `json:",omitzero"` // as in core.Status
	Empty    bool      `json:",omitzero"`
	Partner  core.ID   `json:",omitzero"` // as in core.Status
	LogBytes int
	Torn     bool // this replica is empty, and the other two hold different stores
	Stray    bool `json:",omitzero"` // it has halted with commits that its peers lack
	// ErasedAgo is the time since it last had the group erase, or 0.
	ErasedAgo time.Duration `json:",omitzero"`
	// Notice is a leader's, while another replica is not current.
	Notice *core.Notice `json:",omitzero"`
	// RowDamaged is all that the answer to a trial says.
	RowDamaged bool `json:",omitzero"`
	// Problems are the worst first. There is at least one if there is no leader.
	Problems []Problem
}

// Replica is one of a group's three.
type Replica struct {
	Machine int
	Phase   core.Phase
	// Lag is how many commits it had yet to apply when it last reported.
	Lag uint64
}

// Problem is what is wrong, and what an operator should do. Cause is any error of the network, which each machine words differently.
type Problem struct{ What, Remedy, Cause string }

type sighting struct {
	core.Status
	at     time.Time
	bytes  int64        // on the disk
	notice *core.Notice // if it has one
}

func (g *Group) publish() {
	s := &sighting{Status: g.replica.Status(), at: time.Now()}
	if g.folder != nil {
		s.bytes = g.folder.state.size.Load() + int64(s.LogBytes)
	}
	if g.view.Load().State != nil && slices.ContainsFunc(s.Members[:], func(m core.Member) bool { return m.Phase != core.Current }) {
		if notice, bound := g.replica.Notice(); bound {
			s.notice = &notice
		}
	}
	if s.Failure = cmp.Or(g.failure, s.Failure); !s.Roster.IsValid() { // it has not opened
		s.Roster = g.given
	}
	g.status.Store(s)
}

// Status answers at once, even if the replica's disk does not.
func (g *Group) Status() Status {
	seen := g.status.Load()
	v, id := g.view.Load(), seen.Roster.SeatOf(g.host.self())
	if id == 0 {
		return Status{Leader: -1, Roster: seen.Roster}
	}
	s := Status{Leader: v.leader(), Roster: seen.Roster, Term: v.Term, Origin: seen.Origin, Unused: seen.Unused, Empty: seen.Empty, Partner: seen.Partner, LogBytes: seen.LogBytes, Torn: seen.Torn}
	s.Founders = seen.Founders
	s.Stray, s.Notice = errors.Is(seen.Failure, core.ErrStray), seen.notice
	if at := g.erasedAt.Load(); at != nil {
		s.ErasedAgo = max(1, time.Since(*at))
	}
	note := func(remedy, format string, args ...any) {
		s.Problems = append(s.Problems, Problem{What: fmt.Sprintf(format, args...), Remedy: remedy})
	}
	own, halted := g.host.Address(g.host.config.Self), seen.Members[id-1].Phase == core.Halted
	switch {
	case halted && seen.Failure == nil:
		note("start it again", "the replica on %s has stopped", own)
	case embedded.IsFull(seen.Failure):
		note("free some space, delete messages or add a machine, and it will carry on by itself", "on %s, the disk is full: %v", own, seen.Failure)
	case errors.Is(seen.Failure, core.ErrStray):
		note(keepFirst, "the replica on %s has halted: %v", own, seen.Failure)
	case halted:
		note("check its disk and start it again; if it halts again, then "+refill, "the replica on %s has halted: %v", own, seen.Failure)
	case seen.Failure != nil:
		note("if that lasts, then "+refill, "the replica on %s cannot read or rewrite all of its files: %v", own, seen.Failure)
	case seen.Stuck || time.Since(seen.at) > staleAfter:
		note("check the disk and the machine's load", "on %s, the disk does not answer", own)
	case seen.Torn:
		note("stop the machine whose store you do not want, such as one that a restore left out, move its store away and start it again",
			"the replica on %s is empty, and waits since the other two hold different stores", own)
	case seen.Lost:
		note("if the inbox is new, run `lanternpost inbox resume --empty`; otherwise put the shard's folders back, restore a backup, or give up what it held with that command",
			"all three replicas are empty")
	}
	for i, m := range seen.Members {
		machine := int(seen.Roster[i].Machine)
		if m.Phase == core.Current && m.Applied < seen.Earlier {
			m.Phase = core.Recovering
		}
		s.Replicas[i] = Replica{Machine: machine, Phase: m.Phase, Lag: seen.Commit - min(m.Applied, seen.Commit)}
		address := g.host.Address(machine)
		switch {
		case halted:
		case m.Phase == core.Foreign:
			s.Problems = append(s.Problems, g.host.foreignness(machine))
		case m.Awaited:
			remedy, cause := g.host.whyUnreachable(machine)
			if other := seen.Members[3-i-int(id-1)]; !other.Awaited {
				remedy += "; to go on without it, run `lanternpost inbox resume --without " + address + "`"
			}
			note(remedy, "the replica on %s cannot tell whether the shard has gone on without it until it hears from %s: %v", own, address, cause)
		case m.Phase == core.Unreachable:
			s.Problems = append(s.Problems, g.host.silence(machine))
		case m.Replaced:
			note("stop the machine that was replaced, and give every machine the same peers", "the replica on %s waits, since it reaches an earlier process as %s than the third does", own, address)
		case m.Phase == core.Waiting && core.ID(i+1) != id:
			note("see the status on that machine", "the replica on %s has started or been away, and has not heard from both others", address)
		case m.Phase == core.Damaged:
			note(refill, "part of the replica on %s is damaged", address)
		case m.Phase == core.Recovering || m.Phase == core.Copying:
			s.Problems = append(s.Problems, g.host.catchingUp(machine))
		}
	}
	if s.Leader < 0 && seen.Held && !halted {
		s.Problems = append(s.Problems, heldProblem)
	} else if s.Leader < 0 && len(s.Problems) == 0 {
		note("wait a few seconds", "the replicas are choosing a leader")
	}
	return s
}

// Slow reports whether the peers of any of this machine's replicas wait much longer for it than for each other.
func (h *Host) Slow() bool {
	return slices.ContainsFunc(h.running(), func(g *Group) bool { return g.status.Load().Slow })
}

// Delayed reports whether this machine's own line holds up most of its replicas by a second or more.
func (h *Host) Delayed() bool {
	groups := h.running()
	all := len(groups)
	return 2*len(slices.DeleteFunc(groups, func(g *Group) bool { return !g.status.Load().Delayed })) > all
}

func (h *Host) foreignness(machine int) Problem {
	return Problem{
		What:   fmt.Sprintf("the replica on %s holds another store, which may have the only copy of saved messages", h.Address(machine)),
		Remedy: keepFirst + "; then, if the other two hold the store that you want, move its store away and start it again; otherwise stop every machine, and restore one backup on each",
	}
}

func (h *Host) catchingUp(machine int) Problem {
	return Problem{What: fmt.Sprintf("the replica on %s is catching up, or is left out since it is slow", h.Address(machine)), Remedy: touchNoDisk}
}

func (h *Host) silence(machine int) Problem {
	remedy, cause := h.whyUnreachable(machine)
	return Problem{fmt.Sprintf("the replica on %s does not answer", h.Address(machine)), remedy, cause.Error()}
}

var errConnected = errors.New("its machine is connected")

func (h *Host) whyUnreachable(machine int) (remedy string, cause error) {
	switch cause = h.mesh.Trouble(machine); {
	case cause == nil:
		return "see the status on that machine", errConnected
	case errors.Is(cause, mesh.ErrWrongKey):
		return shareKey, cause
	case errors.Is(cause, mesh.ErrEarlier):
		return "stop every machine, upgrade them all, and start them again", cause
	case errors.Is(cause, mesh.ErrStranger):
		return "if that machine is running, " + shareKey, cause
	case errors.Is(cause, mesh.ErrMisplaced):
		return ownPeer + ", and list the peers in the same order", cause
	case errors.Is(cause, mesh.ErrDiffers):
		return "give every machine the same peers and shards; a further machine needs `lanternpost inbox peer add`, and no edit of peers", cause
	case errors.Is(cause, mesh.ErrRefused):
		return copyFolder, cause
	case errors.Is(cause, mesh.ErrOneWay):
		return "let that machine reach this one at " + h.Address(h.config.Self) + ": check what that name resolves to there, and any firewall", cause
	case errors.As(cause, new(*net.DNSError)):
		return "make that machine's name resolve here; this machine keeps trying", cause
	}
	return "start that machine, mend the network, or give it the same key as its peers; if it is gone for good and the other two disks are current, start an empty one in its place", cause
}

func (h *Host) deafness() (_ Problem, deaf bool) {
	if h.config.Deafness == nil {
		return Problem{}, false
	}
	cause := h.config.Deafness()
	return Problem{
		What:   "this machine cannot listen at its address, " + h.Address(h.config.Self) + ", so its peers cannot call it",
		Remedy: "make its name resolve to an address that it has, or give the new one with `lanternpost inbox peer address`; it keeps trying",
		Cause:  fmt.Sprint(cause),
	}, cause != nil
}

func isDamage(err error) bool {
	return errors.Is(err, raftlog.ErrDamaged) || errors.Is(err, core.ErrMismatch) || errors.Is(err, kv.ErrDamaged) || errors.Is(err, embedded.ErrIncomplete)
}

// explain says what to do about a folder that does not open.
func explain(dir string, err error) error {
	if isDamage(err) {
		return fmt.Errorf("opening the replica in %s: %w; %s", dir, err, refill)
	}
	return fmt.Errorf("opening the replica in %s: %w", dir, err)
}
