package replica

import (
	"context"
	"fmt"
	"math"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// Deleting needs room too, so a replica on a full disk can neither catch up nor erase. Where it cannot move, it is emptied and
// filled anew, as an operator would do. That is done one at a time, since each frees room for the others to open.

const (
	// After fullPatience, a replica is emptied if its shard has shrunk by a shrunkPart, and by leastShrinking.
	// After Config.HealAfter, it is enough that it keeps what the others have erased.
	fullPatience               = 5 * fullPause
	shrunkPart, leastShrinking = 8, 1 << 20
	// outgrownName is in the folder of a shard that waits until it fits, with a shrunkPart, the reserve and WorkingRoom to spare.
	outgrownName = "outgrown"
	// WorkingRoom is what a store keeps free besides its reserve, for a log at its longest and for rewriting its tables.
	WorkingRoom = 300 << 20
	// CopyOverhead is what even an empty replica comes to take, for its ballast and its log.
	CopyOverhead = 32 << 20
)

var errOutgrown = fmt.Errorf("%w: the shard does not fit there", kv.ErrFull)

// makeRoom looks after the replicas that a full disk has halted.
func (h *Host) makeRoom(ctx context.Context) {
	began, fullSince := time.Now(), map[*Group]time.Time{}
	for pause.For(ctx, fullPause) {
		earlier, due := fullSince, map[*Group]time.Duration{}
		fullSince = map[*Group]time.Time{}
		for _, g := range h.running() {
			since, wasFull := earlier[g]
			if !wasFull {
				since = time.Now()
			}
			isFull := embedded.IsFull(g.status.Load().Failure) && g.phase() == core.Halted
			if isFull || wasFull && g.phase() != core.Current { // it may open, and halt again at once
				fullSince[g] = since
			}
			if isFull && (time.Since(since) >= fullPatience || g.isOutgrown()) {
				due[g] = time.Since(since)
			}
		}
		if len(due) > 0 {
			h.relieveOne(ctx, due, time.Since(began))
		}
	}
}

// relieveOne takes replicas, and for how long each has lacked room. It lets those begin that fit or are needed, and empties the one that frees the most.
func (h *Host) relieveOne(ctx context.Context, due map[*Group]time.Duration, uptime time.Duration) {
	asked := time.Now()
	answers := h.askAll(ctx)
	var empty func()
	var mostFreed int64
	for g, fullFor := range due {
		peers := h.peersOf(g, answers)
		if g.isOutgrown() {
			// A shard that has stopped needs this seat's greeting, and sends it nothing yet.
			isStopped := peers.unled && g.seenUnled.Load()
			if g.seenUnled.Store(peers.unled); isStopped || peers.bytes > 0 && h.hasRoomFor(peers.bytes, answers) {
				_ = h.config.Files.Remove(g.outgrownPath()) // or else the next round does
			}
			continue
		}
		freed := g.bytesOnDisk() - peers.bytes
		shrunk := freed > max(peers.bytes/shrunkPart, leastShrinking)
		sinceStart := uptime-fullFor < fullPatience // so it may have missed any erasing
		overdue := fullFor >= h.config.HealAfter && (peers.erasedAgo < fullFor || sinceStart && peers.erasedAgo < math.MaxInt64)
		if peers.current == 2 && peers.notice != nil && (shrunk || overdue) && (empty == nil || freed > mostFreed) {
			mostFreed, empty = freed, func() { g.events.add(func() { g.emptyIfCovered(*peers.notice, asked, !shrunk) }) }
		}
	}
	if empty != nil {
		empty()
	}
}

// peerWord is what a halted replica's two peers say.
type peerWord struct {
	current   int   // of those that tell their sizes
	bytes     int64 // the larger
	erasedAgo time.Duration
	notice    *core.Notice // their leader's
	unled     bool         // one answers, and they have no leader
}

func (h *Host) peersOf(g *Group, answers []survey) peerWord {
	sum, word := h.combine(g.number, answers), peerWord{erasedAgo: math.MaxInt64}
	for _, r := range sum.Replicas {
		said := answers[r.Machine].Groups[g.number]
		bytes, told := answers[r.Machine].Report.Copies[g.number]
		if r.Machine == h.config.Self || !told {
			continue
		}
		word.bytes, word.unled = max(word.bytes, bytes), sum.Leader < 0
		if r.Phase == core.Current {
			word.current++
		}
		if said.ErasedAgo > 0 {
			word.erasedAgo = min(word.erasedAgo, said.ErasedAgo)
		}
		if r.Machine == sum.Leader {
			word.notice = said.Notice
		}
	}
	return word
}

// hasRoomFor leaves what the machine's other replicas have yet to take.
func (h *Host) hasRoomFor(bytes int64, answers []survey) bool {
	for _, g := range h.running() {
		if g.phase() != core.Current && !g.isOutgrown() {
			bytes += max(0, h.peersOf(g, answers).bytes-g.bytesOnDisk()) + CopyOverhead
		}
	}
	disk, err := h.config.Files.GetDiskUsage(h.config.Files.PathDir(h.config.Rosters))
	return err == nil && int64(disk.AvailBytes) >= bytes+bytes/shrunkPart+h.config.Reserve+WorkingRoom
}

// emptyIfCovered needs the replica to have been halted since before its peers were asked, so that no two are emptied at once.
func (g *Group) emptyIfCovered(notice core.Notice, asked time.Time, outgrown bool) {
	if !embedded.IsFull(g.replica.Halted()) || !g.said || g.haltedAt.After(asked) || g.working > 0 || g.isSpent() {
		return
	} else if saved, err := raftlog.Read(g.host.config.Files, g.innerDir()); err == nil && notice.Covers(saved) {
		g.logger.Warn("this replica is emptied, since its disk is full and it keeps what was deleted; it is filled anew once it fits")
		g.outgrown = outgrown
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

func (g *Group) outgrownPath() string {
	return g.host.config.Files.PathJoin(g.host.config.Dir(g.number), outgrownName)
}

func (g *Group) isOutgrown() bool {
	_, err := g.host.config.Files.Stat(g.outgrownPath())
	return err == nil
}

// awaitRoom follows the replica's erasing. If it fails, the next one only fills the disk again.
func (g *Group) awaitRoom() {
	if files := g.host.config.Files; makeFolder(files, g.host.config.Dir(g.number)) == nil {
		_ = replaceFile(files, g.outgrownPath(), nil)
	}
}

// checkRoom comes before each opening.
func (g *Group) checkRoom() error {
	if !g.isOutgrown() {
		return nil
	} else if g.given.SeatOf(g.host.self()) != 0 {
		return errOutgrown
	}
	return g.host.config.Files.Remove(g.outgrownPath())
}
