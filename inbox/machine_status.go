package inbox

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost/inbox/internal/store/plan"
)

// MachineStatus is one of the peers.
type MachineStatus struct {
	Peer string `json:"peer"`
	Zone string `json:"zone,omitzero"`
	// State is joining, active or leaving.
	State string `json:"state"`
	// Copies counts the shards of which it has a replica, and Leads those that it leads.
	Copies int `json:"copies"`
	Leads  int `json:"leads"`
	// Silent marks one that has not answered, and SilentSeconds is how long most of the others have not heard it.
	Silent        bool  `json:"silent,omitzero"`
	SilentSeconds int64 `json:"silent_seconds,omitzero"`
	// Self marks the peer that was asked.
	Self bool `json:"self,omitzero"`
	// OwnAddress is where it says that exits reach it.
	OwnAddress string `json:"own_address"`
	// ClockAheadSeconds compares its clock with the middle one of all, and is negative if it is behind.
	ClockAheadSeconds int64 `json:"clock_ahead_seconds"`
}

// Move is a copy of a shard that is about to go to another peer.
type Move struct {
	Shard int    `json:"shard"`
	From  string `json:"from"`
	To    string `json:"to"`
	// Reason is healing, a full disk, zones, draining, slowness or balance.
	Reason string `json:"reason"`
}

// describePlan fills in the moves and the notices, and returns the machines by their numbers.
func (all *Replication) describePlan(m plan.Map, view plan.View) []MachineStatus {
	next, moves := plan.Next(m, view)
	for _, move := range moves {
		all.Moves = append(all.Moves, Move{move.Shard + 1, m.Machines[move.From].Address, m.Machines[move.To].Address, move.Reason.String()})
	}
	machines := make([]MachineStatus, len(m.Machines))
	for number, machine := range m.Machines {
		_, answered := view.Reports[number]
		machines[number] = MachineStatus{Peer: machine.Address, Zone: machine.Zone, State: string(machine.State), Silent: !answered}
		machines[number].SilentSeconds = int64(view.Silence(number).Seconds())
		for _, shard := range all.Shards {
			if machine.State != plan.Removed {
				machines[number].Leads += oneIf(shard.Leader == machine.Address)
				machines[number].Copies += oneIf(slices.ContainsFunc(shard.Replicas, func(r ReplicaStatus) bool { return r.Peer == machine.Address }))
			}
		}
		if notice := noticeOf(machines[number], m, view, number, len(moves) > 0 || isCopying(view)); notice != "" {
			all.Notices = append(all.Notices, machine.Address+" "+notice)
		}
	}
	all.Notices = append(all.Notices, zoneNotices(m, view, machines)...)
	unlinked := len(moves) == 0 && m.AwaitsLinks(view)
	if unlinked {
		all.Notices = append(all.Notices, "a move waits until its new machine reaches the shard's other two: if that lasts, check the network between the machines")
	}
	all.Settled = len(moves) == 0 && !unlinked && len(all.Problems) == 0 && next.Version == m.Version &&
		!slices.ContainsFunc(m.Machines, func(c plan.Machine) bool { return c.State == plan.Joining || c.State == plan.Leaving })
	return machines
}

// isCopying reports whether a machine that answers has a replica that is not yet current.
func isCopying(view plan.View) bool {
	return slices.ContainsFunc(view.Shards, func(shard plan.Shard) bool {
		for seat, number := range shard.Seats {
			if _, answered := view.Reports[number]; answered && !shard.Current[seat] {
				return true
			}
		}
		return false
	})
}

// briefStall is longer than those of a move or a restart.
const briefStall = 3 * time.Second

// longestStall returns for how long any of a machine's replicas has made no progress.
func longestStall(view plan.View, number int) (longest time.Duration) {
	for _, shard := range view.Shards {
		if seat := slices.Index(shard.Seats[:], number); seat >= 0 {
			longest = max(longest, shard.Stalled[seat])
		}
	}
	return longest
}

// noticeOf says what a machine waits for, or "".
func noticeOf(m MachineStatus, all plan.Map, view plan.View, number int, moving bool) string {
	const needs = "another machine that answers, has room for it on its disk and, with zones, is in a zone that the shard lacks"
	target, stalled := view.Targets[number], longestStall(view, number)
	switch state := plan.State(m.State); {
	case state == plan.Joining && m.Silent:
		return "has been added, and has yet to be heard: run `lanternpost inbox join` and `run` there, or else remove it"
	case stalled >= view.HealAfter && !m.Silent && !moving:
		return "has copies that make no progress, and each waits for " + needs
	case stalled >= briefStall && stalled < view.HealAfter && !m.Silent && all.HasSpareFor(number, view):
		return fmt.Sprintf("has copies that make no progress. They are replaced in %v, unless they recover", (view.HealAfter - stalled).Round(time.Second))
	case target.Failing && state != plan.Leaving:
		return "takes no further copies, since its disk fails or does not answer"
	case view.Reports[number].Full && state != plan.Leaving:
		return "takes no further copies, since its disk is over 80% full or nearly out of space"
	case view.Reports[number].Speed == plan.Starved && state == plan.Active:
		return "has been much slower than its peers, so its copies go to any that can take them: check its load, disk and network"
	case target.Rest > 0 && state == plan.Active && !m.Silent:
		return fmt.Sprintf("has lost copies that made no progress, and gets its share again in %v: check its log, disk and network", target.Rest.Round(time.Second))
	case m.Copies == 0:
		return ""
	case m.Silent && state == plan.Active && !view.IsGone(number):
		if !all.HasSpareFor(number, view) {
			return "is silent, so planned moves wait. No machine can take its copies, which needs " + needs
		}
		return fmt.Sprintf("is silent, so planned moves wait. Its copies are replaced in %v, unless it returns", (view.HealAfter - view.Silence(number)).Round(time.Second))
	case moving:
		return ""
	case m.Silent:
		return "is gone, and each of its copies waits for " + needs + ". Until then, a reboot of another machine can stop a shard"
	case state == plan.Leaving:
		return "is leaving, and each of its copies waits until no machine is silent, and for " + needs
	}
	return ""
}

func zoneNotices(m plan.Map, view plan.View, machines []MachineStatus) (notices []string) {
	var unzoned []string
	zoned := false
	for _, machine := range m.Machines {
		if machine.State == plan.Removed || machine.State == plan.Leaving {
			continue
		} else if zoned = zoned || machine.Zone != ""; machine.Zone == "" {
			unzoned = append(unzoned, machine.Address)
		}
	}
	if zoned && !m.IsZoned() {
		return []string{"copies are not kept apart by zone, since that needs three zones and a zone for every machine" +
			strings.TrimSuffix(", such as "+cmp.Or(unzoned...), ", such as ")}
	}
	for _, zone := range m.Zones() {
		own := slices.DeleteFunc(slices.Clone(machines), func(c MachineStatus) bool { return c.Zone != zone || c.Copies == 0 })
		if len(own) > 0 && !slices.ContainsFunc(own, func(c MachineStatus) bool { return !c.Silent }) {
			notices = append(notices, fmt.Sprintf("the zone %s is silent. Its shards run on two copies, where a reboot stops one, until it returns or a further zone has machines", zone))
		}
	}
	if crowded := m.Crowded(view); crowded > 0 {
		notices = append(notices, fmt.Sprintf("%d shards still have two copies in one zone", crowded))
	}
	return notices
}
