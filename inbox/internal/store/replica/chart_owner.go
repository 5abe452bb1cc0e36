package replica

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
)

// Each store numbers its machines anew, so neither the map nor the rosters of one may reach another. A chart names its
// store, and a machine that has yet to keep one asks its replicas whether that is theirs.

// NamesSameStore reports whether two changed charts are versions of one.
func (c Chart) NamesSameStore(other Chart) bool {
	return c.terms() == other.terms() && slices.Equal(c.Origins, other.Origins) && slices.Equal(c.Roll, other.Roll) &&
		(c.Disks == nil || other.Disks == nil || slices.Equal(c.Disks, other.Disks))
}

// Holdings says which store a machine has.
type Holdings struct {
	replicas map[int]core.Identity // by group, and only bound ones
	roll     []uint64
}

// ReadHoldings reads those of a stopped machine. A replica that cannot be read shows nothing.
func ReadHoldings(files vfs.FS, groups int, dir func(group int) string, last *Restore) Holdings {
	held := Holdings{replicas: map[int]core.Identity{}}
	for group := range groups {
		if saved, err := raftlog.Read(files, files.PathJoin(dir(group), embedded.ReplicaFolder)); err == nil && saved.Commit > 0 {
			held.replicas[group] = core.Identity{Bound: true, Origin: saved.Origin, Founders: saved.Founders}
			held.roll = append(held.roll, core.Identity{Founders: [3]uint64{saved.Founder}}.Drawn()...)
		}
	}
	if last != nil && len(held.replicas) == 0 {
		held.takeRestore(last.Origin, groups)
	}
	if last != nil {
		held.roll = append(held.roll, last.Roll...)
	}
	return held
}

func (h *Host) holdings() Holdings {
	held := Holdings{map[int]core.Identity{}, h.roll()}
	for _, g := range h.opened() {
		if seen := g.status.Load(); seen.Bound {
			held.replicas[g.number] = core.Identity{Bound: true, Origin: seen.Origin, Founders: seen.Founders}
		}
	}
	if last := h.config.Restore; last != nil && h.Held() == 0 {
		held.takeRestore(last.Origin, len(h.config.Chart.First))
	}
	return held
}

// takeRestore lets a restore speak for a machine to which it gave no replica.
func (held Holdings) takeRestore(origin uint64, groups int) {
	for group := range groups {
		held.replicas[group] = core.Identity{Bound: true, Origin: origin + uint64(group)}
	}
}

// Judge reports whether a changed chart is shown to be theirs, or to be another store's. One replica suffices for the first, since a shard can begin anew.
func (held Holdings) Judge(c Chart) (theirs, anothers bool) {
	listed := slices.Clone(c.Roll) // two restores of one backup differ only in their founders
	for _, founders := range c.Disks {
		listed = append(listed, core.Identity{Founders: founders}.Drawn()...)
	}
	for group, replica := range held.replicas {
		if group >= len(c.Origins) || c.Origins[group] == 0 { // it had no leader
			continue
		}
		own := append(replica.Drawn(), held.roll...)
		shared := len(own) == 0 || len(listed) == 0 || slices.ContainsFunc(own, func(founder uint64) bool { return slices.Contains(listed, founder) })
		if replica.Origin == c.Origins[group] && (shared || c.hasPlaceFor(group, replica)) {
			return true, false
		}
		anothers = true
	}
	return false, anothers
}

// hasPlaceFor reports whether a store has begun without any disk in the place of a restored replica, which comes late.
func (c Chart) hasPlaceFor(group int, replica core.Identity) bool {
	return group < len(c.Disks) && len(replica.Drawn()) > 0 && !replica.Excludes(core.Identity{Bound: true, Origin: replica.Origin, Founders: c.Disks[group]})
}

// removedTogether returns the numbers of removed machines by their addresses, unless those have been used again. One alone could do nothing.
func (c Chart) removedTogether() map[string]int {
	removed := map[string]int{}
	for number, machine := range c.Machines {
		if _, used := c.Find(machine.Address); !used {
			removed[machine.Address] = number
		}
	}
	if len(removed) < 2 {
		return nil
	}
	return removed
}

// fromFirstShard stands for a machine's number where a chart was read from the store itself.
const fromFirstShard = -1

// belongs reports whether a chart is that of this machine's store. A machine that holds nothing waits until two that began a shard
// under its own settings offer the same store's, since a restore can leave out one of those and any other machine. Its caller holds h.learning.
func (h *Host) belongs(theirs Chart, from int) bool {
	own := h.Chart()
	if theirs.terms() != own.terms() || len(theirs.Machines) <= h.config.Self && theirs.Version >= own.Version {
		return false
	} else if !own.IsFirst() {
		return own.NamesSameStore(theirs)
	} else if shown, refuted := h.holdings().Judge(theirs); shown || refuted || from == fromFirstShard {
		return !refuted
	}
	if from >= min(own.Founders, len(theirs.Machines)) || theirs.Machines[from].Address != own.Machines[from].Address {
		return false
	}
	h.offers[from] = &theirs
	agrees := func(other int) bool {
		return other != from && h.offers[other] != nil && h.offers[other].NamesSameStore(theirs)
	}
	return slices.ContainsFunc(own.First, func(seats plan.Seats) bool {
		return slices.Contains(seats[:], from) && slices.ContainsFunc(seats[:], agrees)
	})
}
