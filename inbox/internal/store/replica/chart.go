package replica

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
)

// Chart is a map of machines, with what says whose map it is. Each machine works out the first from its settings.
// Later ones are written to the first shard, and passed from machine to machine.
type Chart struct {
	plan.Map
	// Founders and First are the first map's number of machines and its seats. Only machines that agree on them talk.
	Founders int          `json:"founders"`
	First    []plan.Seats `json:"first_seats"`
	// The rest names the store, as it was when the map was first changed: each shard's origin, the roll of any
	// restore that had made it, and each shard's founders, which an earlier release leaves out.
	Origins []uint64    `json:"origins"`
	Roll    []uint64    `json:"roll,omitzero"`
	Disks   [][3]uint64 `json:"disks,omitzero"`
}

// FirstChart returns that of a first map.
func FirstChart(first plan.Map) Chart {
	return Chart{Map: first, Founders: len(first.Machines), First: first.Seats}
}

// IsFirst reports whether the map has never changed.
func (c Chart) IsFirst() bool { return c.Version <= 1 }

// Encode returns what ParseChart reads.
func (c Chart) Encode() []byte {
	encoded, _ := json.Marshal(c) // it has only numbers and text
	return append(encoded, '\n')
}

// ParseChart returns one whose seats all name its machines.
func ParseChart(encoded []byte) (c Chart, err error) {
	if _, err = plan.Parse(encoded); err == nil {
		err = json.Unmarshal(encoded, &c)
	}
	if err == nil {
		err = c.check()
	}
	return c, err
}

func (c Chart) check() error {
	if len(c.First) != len(c.Seats) || len(c.First) > MaxGroups || c.Founders > len(c.Machines) {
		return errors.New("the map of machines does not fit its first seats")
	}
	for group := range c.First {
		if !c.firstRoster(group).IsValid() || slices.Min(c.First[group][:]) < 0 || slices.Max(c.First[group][:]) >= c.Founders {
			return fmt.Errorf("shard %d must begin on three different machines of the map", group+1)
		}
	}
	return nil
}

func (c Chart) firstRoster(group int) core.Roster {
	seats := c.First[group]
	return raftlog.FirstRoster(core.Machine(seats[0]), core.Machine(seats[1]), core.Machine(seats[2]))
}

func (c Chart) terms() [32]byte { return sha256.Sum256(fmt.Append(nil, c.Founders, c.First)) }

// addresses has "" for a machine that was removed.
func (c Chart) addresses() []string {
	all := make([]string, len(c.Machines))
	for _, number := range c.Members() {
		all[number] = c.Machines[number].Address
	}
	return all
}

// Members returns the numbers of the machines that have not been removed.
func (c Chart) Members() (numbers []int) {
	for number, machine := range c.Machines {
		if machine.State != plan.Removed {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// Chart returns the latest that this machine knows.
func (h *Host) Chart() Chart { return h.known.Load().Chart }

// Map returns that of the Chart.
func (h *Host) Map() plan.Map { return h.Chart().Map }

// Successor returns the chart that has a changed map in place of an old chart's. It fails if no shard has a leader.
func (h *Host) Successor(ctx context.Context, old Chart, changed plan.Map) (Chart, error) {
	if old.IsFirst() {
		for _, shard := range h.Survey(ctx) {
			old.Origins, old.Disks = append(old.Origins, shard.Origin), append(old.Disks, shard.Founders)
		}
		if old.Roll = h.roll(); slices.Max(old.Origins) == 0 {
			return old, &NotLeaderError{-1}
		}
	}
	old.Map = dateRemovals(old.Map, changed, time.Now())
	return old, nil
}
