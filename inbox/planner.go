package inbox

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/replica/core"
)

const (
	defaultHealAfter = 10 * time.Minute
	// leastHealAfter is longer than a failover, and than a restart.
	leastHealAfter = 5 * time.Second

	// The planner looks once in restingRound, and once in movingRound for a while after a move, since the next waits for that.
	restingRound, movingRound = time.Second, 100 * time.Millisecond
	movingTime                = 3 * time.Second

	// A disk takes no new copy once less than one part in freePart is free, unless the whole inbox would fit there roomyFactor times.
	freePart, roomyFactor = 5, 10
)

// keepPlanning moves seats while this machine leads the first shard.
func (in *Inbox) keepPlanning() {
	failures, movedAt := rate.Sometimes{Interval: warnInterval}, time.Time{}
	for {
		changed, wait := in.replicas.Changed(), restingRound
		if in.leadsFirstShard() {
			moves, err := in.planOnce(in.ctx)
			if err != nil && in.ctx.Err() == nil {
				failures.Do(func() { in.logger.Info("a move has to wait", "reason", err) })
			} else if len(moves) > 0 {
				movedAt = time.Now()
			}
			if time.Since(movedAt) < movingTime {
				wait, changed = movingRound, nil
			}
		}
		select {
		case <-changed:
		case <-time.After(wait):
		case <-in.ctx.Done():
			return
		}
	}
}

// planOnce writes its wishes in the map before it acts on them. So a planner that has been deposed moves nothing.
func (in *Inbox) planOnce(ctx context.Context) (moves []plan.Move, err error) {
	known := in.replicas.Map()
	view := in.viewOf(ctx, in.replicas.Look(ctx))
	if next, moves := plan.Next(known, view); next.Version == known.Version && moves == nil {
		return nil, nil
	}
	if _, err := in.changeMap(ctx, func(m plan.Map) (next plan.Map, _ error) {
		next, moves = plan.Next(m, view)
		return next, nil
	}); err != nil {
		return nil, err
	}
	var moving sync.WaitGroup
	failures := make([]error, len(moves))
	for i, move := range moves {
		moving.Go(func() {
			if failures[i] = in.replicas.Move(ctx, move.Shard, move.From, move.To); failures[i] == nil {
				in.logger.Info("a copy of a shard is moving", "shard", move.Shard+1, "from_peer", move.From+1, "to_peer", move.To+1, "reason", move.Reason.String())
			}
		})
	}
	moving.Wait()
	if slices.Contains(failures, nil) || len(failures) == 0 {
		return moves, nil
	}
	return nil, failures[0]
}

func (in *Inbox) viewOf(ctx context.Context, outlook replica.Outlook) plan.View {
	view := plan.View{Reports: map[int]plan.Report{}, HealAfter: in.healAfter}
	stored := sync.OnceValues(func() (Status, error) {
		ctx, cancel := context.WithTimeout(ctx, restingRound)
		defer cancel()
		return in.Status(ctx)
	})
	for number, report := range outlook.Machines {
		free := report.Total - report.Used
		full := free < report.Total/freePart || report.Total > 0 && free < defaultReserve // a small disk may be mostly free, and still open no replica
		if full {
			status, err := stored()
			full = err != nil || free < roomyFactor*uint64(status.Bytes)+2*defaultReserve
		}
		if report.Answered {
			view.Reports[number] = plan.Report{Unheard: report.Silence, Full: full, Speed: report.Speed}
		}
	}
	for _, status := range outlook.Shards {
		var shard plan.Shard
		for seat, r := range status.Replicas {
			shard.Seats[seat], shard.Current[seat] = r.Machine, r.Phase == core.Current
			shard.Stopped[seat] = r.Phase == core.Halted || r.Phase == core.Unreachable
		}
		if shard.Unsettled = !status.Settled; status.Leader < 0 {
			shard = plan.Shard{}
		}
		view.Shards = append(view.Shards, shard)
	}
	return view
}

func (c Config) healAfter() Duration { return cmp.Or(c.HealAfter, Duration(defaultHealAfter)) }
