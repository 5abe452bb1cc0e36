package replica

import (
	"context"
	"errors"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
)

// A halted replica hears nothing, and on a full disk it cannot open. So its log alone decides whether it may be erased.

const (
	// A replica that has found its disk full for fullPatience is emptied if its shard has shrunk by a shrunkPart, and by leastShrinking.
	fullPatience               = 5 * fullPause
	shrunkPart, leastShrinking = 8, 1 << 20
)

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

// makeRoom lets a disk that the store has filled recover where no copy can move away. Deleting needs room too, so a replica
// whose shard has shrunk is emptied and filled anew, as an operator would. One at a time suffices for the others to open.
func (h *Host) makeRoom(ctx context.Context) {
	fullSince := map[*Group]time.Time{}
	for pause.For(ctx, fullPause) {
		earlier, due := fullSince, []*Group(nil)
		fullSince = map[*Group]time.Time{}
		for _, g := range h.running() {
			seen := g.status.Load()
			since, wasFull := earlier[g]
			if !wasFull {
				since = time.Now()
			}
			isFull := embedded.IsFull(seen.Failure) && g.phase() == core.Halted
			if isFull || wasFull && g.phase() != core.Current { // it may open, and halt again at once
				fullSince[g] = since
			}
			if isFull && time.Since(since) >= fullPatience {
				due = append(due, g)
			}
		}
		if len(due) > 0 {
			h.emptyOne(ctx, due)
		}
	}
}

func (g *Group) phase() core.Phase {
	seen := g.status.Load()
	return seen.Members[max(1, seen.Roster.SeatOf(g.host.self()))-1].Phase
}

// emptyOne takes the replica that frees the most, among those whose two peers are current.
func (h *Host) emptyOne(ctx context.Context, due []*Group) {
	asked := time.Now()
	answers := h.askAll(ctx)
	var best *Group
	var most int64
	var notice core.Notice
	for _, g := range due {
		sum, need, peers := h.combine(g.number, answers), int64(0), 0
		for _, r := range sum.Replicas {
			if size, told := answers[r.Machine].Report.Copies[g.number]; told && r.Machine != h.config.Self && r.Phase == core.Current {
				need, peers = max(need, size), peers+1
			}
		}
		if sum.Leader < 0 || peers < 2 || answers[sum.Leader].Groups[g.number].Notice == nil {
			continue
		} else if freed := g.bytesOnDisk() - need; freed > max(most, need/shrunkPart, leastShrinking) {
			best, most, notice = g, freed, *answers[sum.Leader].Groups[g.number].Notice
		}
	}
	if best != nil {
		best.events.add(func() { best.emptyIfCovered(notice, asked) })
	}
}

// emptyIfCovered needs the replica to have been halted since before its peers were asked, so that no two are emptied at once.
func (g *Group) emptyIfCovered(notice core.Notice, asked time.Time) {
	if !embedded.IsFull(g.replica.Halted()) || !g.said || g.haltedAt.After(asked) || g.working > 0 || g.isSpent() {
		return
	} else if saved, err := raftlog.Read(g.host.config.Files, g.innerDir()); err == nil && notice.Covers(saved) {
		g.logger.Warn("this replica is filled anew, since its disk is full and its shard has shrunk")
		close(g.spent)
	}
}

// bytesOnDisk needs no open replica.
func (g *Group) bytesOnDisk() int64 {
	files := g.host.config.Files
	size := embedded.SizeIn(files, files.PathJoin(g.innerDir(), stateName))
	if log, err := files.Stat(files.PathJoin(g.innerDir(), raftlog.Name)); err == nil {
		size += log.Size()
	}
	return size
}
