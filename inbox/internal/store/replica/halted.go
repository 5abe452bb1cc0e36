package replica

import (
	"errors"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
)

// A halted replica hears nothing, and on a full disk it cannot open. So its log alone decides whether it may be erased.

func (g *Group) innerDir() string {
	return g.host.config.Files.PathJoin(g.host.config.Dir(g.number), embedded.ReplicaFolder)
}

// eraseIfReplaced is the core's rule for a retired replica, for a halted one. It reads the log once for each notice.
func (g *Group) eraseIfReplaced() {
	h, cause := g.host, g.replica.Halted()
	notice := h.known.Load().notices[g.number]
	if cause == nil || errors.Is(cause, core.ErrStray) || notice == g.weighed || g.working > 0 || g.isSpent() {
		return
	}
	g.weighed = notice
	saved, err := raftlog.Read(h.config.Files, g.innerDir())
	if err != nil || !notice.Covers(saved) {
		return
	}
	own, retired := core.RosterOf(saved, h.Chart().firstRoster(g.number))
	if saved.Cut.Index == 0 && len(saved.Entries) == 0 {
		own = g.given
	}
	seat, isSeated := own.SeatOf(h.self()), notice.Roster.SeatOf(h.self()) != 0
	lost := retired || seat == 0 || notice.Roster[seat-1] != own[seat-1]
	if lost && notice.Roster.Version() >= own.Version() && (notice.Settled || isSeated) {
		close(g.spent)
	}
}

func (g *Group) phase() core.Phase {
	seen := g.status.Load()
	return seen.Members[max(1, seen.Roster.SeatOf(g.host.self()))-1].Phase
}
