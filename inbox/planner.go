package inbox

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/store/plan"
)

const (
	defaultHealAfter = 10 * time.Minute
	// leastHealAfter is longer than a failover, and than a restart.
	leastHealAfter = 5 * time.Second

	// The planner looks once in restingRound, and once in movingRound for a while after a move, since the next waits for that.
	restingRound, movingRound = time.Second, 100 * time.Millisecond
	movingTime                = 3 * time.Second
)

var errNoSpareMap = errors.New("the first shard is stopped, and this machine has not reached it since its start")

// keepPlanning moves seats while this machine leads the first shard, or stands in for that shard's leader.
func (in *Inbox) keepPlanning() {
	in.working.Go(in.keepSpareMap)
	failures, movedAt := rate.Sometimes{Interval: warnInterval}, time.Time{}
	for {
		changed, wait := in.replicas.Changed(), restingRound
		if planOnce := in.planning(); planOnce != nil {
			moves, err := planOnce(in.ctx)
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

// planning returns this machine's part, or nil. The stand-in is the first machine of all that are in touch.
func (in *Inbox) planning() func(context.Context) ([]plan.Move, error) {
	chart, self := in.replicas.Chart(), in.replicas.Self()
	comesFirst := func(machine int) bool { return machine < self && in.replicas.Reaches(machine) }
	if in.leadsFirstShard() {
		return in.planOnce
	} else if in.router.Leader(0) < 0 && !slices.ContainsFunc(chart.Members(), comesFirst) {
		return in.healWithoutMap
	}
	return nil
}

// healWithoutMap heals the other shards while the first is stopped, and so can keep no wish. Each shard's roster is the truth.
func (in *Inbox) healWithoutMap(ctx context.Context) ([]plan.Move, error) {
	view := in.viewOf(ctx, in.replicas.Look(ctx))
	if view.Shards[0] != (plan.Shard{}) {
		return nil, nil
	}
	_, moves := plan.Next(in.replicas.Map(), view)
	if spare := in.spareMap.Load(); spare != nil && moves != nil && in.replicas.Chart().IsFirst() {
		return nil, in.replicas.Take(*spare)
	} else if moves != nil && in.replicas.Chart().IsFirst() {
		return nil, errNoSpareMap
	}
	return in.carryOut(ctx, moves)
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
	return in.carryOut(ctx, moves)
}

// carryOut fails if no move has begun.
func (in *Inbox) carryOut(ctx context.Context, moves []plan.Move) ([]plan.Move, error) {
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

func (c Config) healAfter() Duration { return cmp.Or(c.HealAfter, Duration(defaultHealAfter)) }
