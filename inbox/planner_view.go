package inbox

import (
	"cmp"
	"context"
	"math"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/replica/core"
)

const (
	// No copy takes a disk's last part in freePart, unless the whole inbox would still fit there roomyFactor times.
	freePart, roomyFactor = 5, 10
)

// viewOf turns what the machines have said into what the planner needs.
func (in *Inbox) viewOf(_ context.Context, outlook replica.Outlook) plan.View {
	view := plan.View{Reports: map[int]plan.Report{}, Targets: map[int]plan.Target{}, HealAfter: in.healAfter}
	sizes, stored := shardSizes(outlook)
	for number, report := range outlook.Machines {
		if !report.Answered {
			continue
		}
		spare := spareBytes(report, stored)
		target := plan.Target{Room: spare - owedBytes(outlook, sizes, number), Failing: report.Failing, Blocked: report.Blocked}
		for _, other := range outlook.Machines {
			target.Rest = max(target.Rest, other.Rests[number])
		}
		view.Reports[number], view.Targets[number] = plan.Report{Unheard: report.Silence, Full: spare < replica.CopyOverhead, Speed: report.Speed}, target
	}
	for number, status := range outlook.Shards {
		shard := plan.Shard{Stalled: outlook.Stalls[number], Bytes: sizes[number] + replica.CopyOverhead, Unsettled: !status.Settled}
		for seat, r := range status.Replicas {
			shard.Seats[seat], shard.Current[seat] = r.Machine, r.Phase == core.Current
			shard.Stopped[seat] = r.Phase == core.Halted || r.Phase == core.Unreachable
		}
		if status.Leader < 0 {
			shard = plan.Shard{}
		}
		view.Shards = append(view.Shards, shard)
	}
	return view
}

// shardSizes goes by each shard's largest current copy, or else by any. Where only an earlier release holds a shard, it takes the largest of all.
func shardSizes(outlook replica.Outlook) (sizes []int64, total int64) {
	var largest int64
	for shard, status := range outlook.Shards {
		var current, other int64
		for number, report := range outlook.Machines {
			for _, r := range status.Replicas {
				if r.Machine == number && r.Phase == core.Current {
					current = max(current, report.Copies[shard])
				}
			}
			other = max(other, report.Copies[shard])
		}
		sizes = append(sizes, cmp.Or(current, other))
		largest = max(largest, sizes[shard])
	}
	for shard := range sizes {
		sizes[shard] = cmp.Or(sizes[shard], largest)
		total += sizes[shard]
	}
	return sizes, total
}

// spareBytes returns how much of a disk copies may take. That is endless if it cannot be measured.
func spareBytes(disk replica.Report, stored int64) int64 {
	if disk.Total == 0 {
		return math.MaxInt64
	}
	reserve := cmp.Or(disk.Reserve, defaultReserve)
	return int64(disk.Total-disk.Used) - max(min(int64(disk.Total/freePart), roomyFactor*stored+2*reserve), reserve+replica.WorkingRoom)
}

// owedBytes returns what a machine's replicas have yet to take, since its disk was measured.
func owedBytes(outlook replica.Outlook, sizes []int64, number int) (owed int64) {
	copies := outlook.Machines[number].Copies
	for shard, status := range outlook.Shards {
		for _, r := range status.Replicas {
			switch has, begun := copies[shard]; {
			case r.Machine != number, copies == nil && r.Phase == core.Current:
			case begun:
				owed += max(0, sizes[shard]-has)
			default:
				owed += sizes[shard] + replica.CopyOverhead
			}
		}
	}
	return owed
}
