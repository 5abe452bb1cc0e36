package inbox

import (
	"context"
	"slices"
	"strconv"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/base/metrics"
)

// Replication is how a replicated inbox's machines are faring.
type Replication struct {
	// Shards are in order, and none unless the inbox has peers.
	Shards []ShardStatus `json:"shards"`
	// Problems are none if every shard has a leader and three current replicas. Only then, and while there are no Moves, may a machine be stopped.
	Problems []Problem `json:"problems"`
	Limits   Limits    `json:"limits,omitzero"`
	// Machines leave out those that have been removed.
	Machines []MachineStatus `json:"machines,omitzero"`
	// Moves are the next ones. A copy that is on its way shows among the replicas and the problems.
	Moves []Move `json:"moves,omitzero"`
	// Notices say what the machines and the moves wait for.
	Notices []string `json:"notices,omitzero"`
	// Waits is nil unless sources wait long for some shard. A lone inbox has it too.
	Waits *Waits `json:"waits,omitzero"`
	// Settled means that there is no problem, no move is due, and no machine is joining or leaving.
	Settled bool `json:"settled,omitzero"`
}

// ShardStatus is one shard's part of a [Replication].
type ShardStatus struct {
	// Leader is the peer that serves it, or "".
	Leader   string          `json:"leader"`
	Replicas []ReplicaStatus `json:"replicas"`
}

// ReplicaStatus is one of a shard's three copies.
type ReplicaStatus struct {
	Peer string `json:"peer"`
	// State is current, recovering, copying, waiting, unreachable, foreign, damaged or halted.
	State string `json:"state"`
	// Lag is how many commits it has yet to apply.
	Lag uint64 `json:"lag"`
}

// Problem is something that is wrong with some shards, which count from 1, and what an operator should do.
type Problem struct {
	Shards []int  `json:"shards"`
	What   string `json:"what"`
	Cause  string `json:"cause,omitzero"` // an error of the network
	Remedy string `json:"remedy"`
}

// Replicas asks all the peers, for a second or two. It works even if no shard can serve.
func (in *Inbox) Replicas(ctx context.Context) (Replication, error) {
	return using(ctx, in, func(ctx context.Context) (Replication, error) {
		all := Replication{Shards: []ShardStatus{}, Problems: []Problem{}, Waits: in.waits()}
		if in.replicas == nil {
			all.Limits = describeInForce(in.store.Limits)
			return all, nil
		}
		all.describeLimits(in.replicas)
		accounts := make(chan []replica.Account, 1)
		go func() { accounts <- in.replicas.Accounts(ctx) }()
		outlook := in.replicas.Look(ctx)
		isChoosing := func(s replica.Status) bool { return s.Leader < 0 }
		if in.replicas.Map().Version > 1 && slices.ContainsFunc(outlook.Shards, isChoosing) && pause.For(ctx, 2*movingRound) {
			outlook = in.replicas.Look(ctx) // each move has a moment without a leader
		}
		for i, group := range outlook.Shards {
			var shard ShardStatus
			if group.Leader >= 0 {
				shard.Leader = in.replicas.Address(group.Leader)
			}
			for _, r := range group.Replicas {
				shard.Replicas = append(shard.Replicas, ReplicaStatus{in.replicas.Address(r.Machine), r.Phase.String(), r.Lag})
			}
			for _, p := range group.Problems {
				at := slices.IndexFunc(all.Problems, func(known Problem) bool { return known.What == p.What })
				if at < 0 {
					at, all.Problems = len(all.Problems), append(all.Problems, Problem{What: p.What, Cause: p.Cause, Remedy: p.Remedy})
				}
				all.Problems[at].Shards = append(all.Problems[at].Shards, i+1)
			}
			all.Shards = append(all.Shards, shard)
		}
		answered := <-accounts // before the map, which then has them all
		machines := all.describePlan(in.replicas.Map(), in.viewOf(ctx, outlook))
		for _, a := range answered {
			m := &machines[a.Machine]
			m.Self, m.OwnAddress, m.ClockAheadSeconds = a.Machine == in.replicas.Self(), a.Place, int64(a.Ahead.Seconds())
		}
		all.Machines = slices.DeleteFunc(machines, func(m MachineStatus) bool { return m.State == string(plan.Removed) })
		return all, context.Cause(ctx)
	})
}

// Replicas is [Inbox.Replicas].
func (r *Remote) Replicas(ctx context.Context) (Replication, error) {
	return get[Replication](ctx, r, "replicas")
}

// collectReplicas gives what this machine knows of the shards that it holds.
func (in *Inbox) collectReplicas(gauge, counter metrics.Emit) {
	if in.replicas == nil {
		return
	}
	for number, group := range in.replicas.Statuses() {
		shard, current := strconv.Itoa(number+1), 0
		for _, r := range group.Replicas {
			if r.Phase == core.Current {
				current++
			}
			if r.Machine == in.replicas.Self() {
				gauge("replica_leads", "1 if this machine leads the shard.", metrics.Flag(r.Machine == group.Leader), "shard", shard)
				gauge("replica_lag_commits", "Commits that this machine has yet to apply.", float64(r.Lag), "shard", shard)
			}
		}
		gauge("shard_has_leader", "1 if this machine knows of a leader.", metrics.Flag(group.Leader >= 0), "shard", shard)
		gauge("shard_replicas_current", "How many of the three replicas are current, as this machine hears them.", float64(current), "shard", shard)
		counter("shard_elections_total", "Elections and hand-overs since the shard began.", float64(group.Term), "shard", shard)
	}
}
