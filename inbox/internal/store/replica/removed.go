package replica

import (
	"encoding/json"
	"slices"
	"time"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/mesh"
)

// callRemovedFor bounds the calls to a removed machine's address, which may pass to a stranger.
const callRemovedFor = 7 * 24 * time.Hour

func dateRemovals(old, changed plan.Map, now time.Time) plan.Map {
	changed.Machines = slices.Clone(changed.Machines)
	for number, before := range old.Machines {
		if machine := &changed.Machines[number]; machine.State == plan.Removed && before.State != plan.Removed {
			machine.RemovedAt = now.Unix()
		}
	}
	return changed
}

// removalNotices tells each machine in the chart of the store that removed it, since it would refuse any other.
func (h *Host) removalNotices(now time.Time) []mesh.Notice {
	present := h.Chart()
	notices := present.removalNotices(present, now, h.config.Self, h.introduce)
	for _, replaced := range h.config.Replaced {
		if members := replaced.Members(); len(members) > 0 && !replaced.NamesSameStore(present) {
			notices = append(notices, replaced.removalNotices(present, now, members[0], func() []byte {
				encoded, _ := json.Marshal(gossip{From: members[0], Chart: replaced.Encode(), Last: true}) // it has only numbers and text
				return encoded
			})...)
		}
	}
	return notices
}

// removalNotices leaves out addresses that have been used again. One removed machine alone could do nothing.
func (c Chart) removalNotices(present Chart, now time.Time, from int, introduce func() []byte) (notices []mesh.Notice) {
	removed := map[string]int{}
	for number, machine := range c.Machines {
		_, used := c.Find(machine.Address)
		if _, usedNow := present.Find(machine.Address); !used && !usedNow {
			removed[machine.Address] = number
		}
	}
	for address, number := range removed {
		if len(removed) > 1 && now.Sub(time.Unix(c.Machines[number].RemovedAt, 0)).Abs() < callRemovedFor {
			notices = append(notices, mesh.Notice{Address: address, From: from, To: number, Terms: c.terms(), Introduction: introduce()})
		}
	}
	return notices
}

// isOfReplacedStore reports whether this machine has set such a chart aside.
func (h *Host) isOfReplacedStore(c Chart) bool {
	return slices.ContainsFunc(h.config.Replaced, c.NamesSameStore)
}
