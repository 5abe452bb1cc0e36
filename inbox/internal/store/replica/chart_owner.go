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

// fromFirstShard stands for a machine's number where a chart was read from the store itself.
const fromFirstShard = -1

// belongs reports whether a chart is that of this machine's store. A machine that holds nothing goes by the others' offers. Its caller holds h.learning.
func (h *Host) belongs(theirs Chart, from int) bool {
	own := h.Chart()
	if theirs.terms() != own.terms() || len(theirs.Machines) <= h.config.Self && theirs.Version >= own.Version {
		return false
	} else if !own.IsFirst() {
		return own.NamesSameStore(theirs)
	} else if shown, refuted := h.holdings().Judge(theirs); shown || refuted || from == fromFirstShard {
		return !refuted
	}
	h.offers[from] = &theirs
	return h.firstPeersOffer(own, theirs) || h.mostMachinesOffer(own, theirs)
}

func (h *Host) isOfferedBy(machine int, c Chart) bool {
	return h.offers[machine] != nil && h.offers[machine].NamesSameStore(c)
}

// firstPeersOffer wants two that began a shard under this machine's own settings, since a restore can leave out one of those and any other machine.
func (h *Host) firstPeersOffer(own, theirs Chart) bool {
	return slices.ContainsFunc(own.First, func(seats plan.Seats) bool {
		return len(slices.DeleteFunc(seats[:], func(peer int) bool { return !h.isOfferedBy(peer, theirs) || !own.placesAlike(*h.offers[peer], peer) })) > 1
	})
}

// mostMachinesOffer is for a store whose first peers have gone. Most of its machines run, and nothing here says that it has been replaced.
func (h *Host) mostMachinesOffer(own, theirs Chart) bool {
	offering := slices.DeleteFunc(theirs.Members(), func(machine int) bool { return !h.isOfferedBy(machine, theirs) })
	beganAlike := !slices.ContainsFunc(own.Members(), func(peer int) bool { return !own.placesAlike(theirs, peer) })
	return 2*len(offering) > len(theirs.Members()) && beganAlike && !h.isOfReplacedStore(theirs)
}

func (c Chart) placesAlike(other Chart, machine int) bool {
	return machine < min(len(c.Machines), len(other.Machines)) && c.Machines[machine].Address == other.Machines[machine].Address
}
