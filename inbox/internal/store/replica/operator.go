package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
)

// An operator's order is repeated until the groups that it is for have leaders, since a machine may still be starting.
const orderEvery, orderTime = 250 * time.Millisecond, 20 * time.Second

// ErrNeedless refuses an order that no group needs.
var ErrNeedless = errors.New("nothing has changed")

// order goes to the replicas of some groups. They begin an empty store, unless they are to go on without a machine.
type order struct {
	Groups  []int
	Without *int `json:",omitzero"`
	// Against has the groups whose two survivors may lack what that machine had.
	Against map[int]core.Evidence `json:",omitzero"`
}

func (h *Host) obey(o order) {
	for _, number := range o.Groups {
		if g := h.Group(number); g != nil && o.Without == nil {
			g.events.add(func() { g.replica.Begin() })
		} else if g != nil {
			g.events.add(func() {
				if dead := g.replica.Status().Roster.SeatOf(core.Machine(*o.Without)); dead != 0 {
					g.replica.GoOnWithout(dead, o.Against[number])
				}
			})
		}
	}
}

// give has choose pick groups by what the machines say, and orders those until it has been carried out.
func (h *Host) give(ctx context.Context, o order, choose func(answers []survey) ([]int, error)) (failure error) {
	ctx, cancel := context.WithTimeout(ctx, orderTime)
	defer cancel()
	for chosen := false; ctx.Err() == nil; pause.For(ctx, orderEvery) {
		answers := h.askAll(ctx)
		if ctx.Err() != nil {
			break
		} else if !chosen {
			if o.Groups, failure = choose(answers); errors.Is(failure, ErrNeedless) {
				return failure
			} else if chosen = failure == nil; !chosen {
				continue
			}
		}
		if o.Groups = slices.DeleteFunc(o.Groups, func(group int) bool { return h.carriedOut(o, group, answers) }); len(o.Groups) == 0 {
			return nil
		}
		failure = fmt.Errorf("shard %d still has no leader: see the status", o.Groups[0]+1)
		for _, machine := range h.Chart().Members() {
			h.sendSurvey(machine, survey{Order: &o})
		}
	}
	if failure == nil {
		return context.Cause(ctx)
	}
	return failure
}

// carriedOut reports whether a group has a leader. After a death both survivors must also do without the dead
// machine until its seat has moved, since for some seconds a leader that depends on that machine still leads.
func (h *Host) carriedOut(o order, group int, answers []survey) bool {
	places := machinesOf(h.latestRoster(group, answers))
	return h.combine(group, answers).Leader >= 0 && (o.Without == nil || !slices.Contains(places[:], *o.Without) || !slices.ContainsFunc(places[:], func(machine int) bool {
		partner := answers[machine].Groups[group].Partner
		return machine != *o.Without && (partner == 0 || partner == core.ID(slices.Index(places[:], *o.Without)+1))
	}))
}

// BeginEmpty begins a store in each group whose three replicas are all empty. Every machine must answer.
func (h *Host) BeginEmpty(ctx context.Context) error {
	return h.give(ctx, order{}, func(answers []survey) (groups []int, _ error) {
		for _, machine := range h.Chart().Members() {
			if answers[machine].Groups == nil && h.Map().Machines[machine].State != plan.Joining {
				remedy, cause := h.whyUnreachable(machine)
				return nil, fmt.Errorf("%s does not answer, and may have a store (%w): %s", h.Address(machine), cause, remedy)
			}
		}
		for group := range h.seats {
			places := machinesOf(h.latestRoster(group, answers))
			if !slices.ContainsFunc(places[:], func(machine int) bool { return !answers[machine].Groups[group].Empty }) {
				groups = append(groups, group)
			}
		}
		if groups == nil {
			return nil, fmt.Errorf("every shard has a store on some machine, so %w", ErrNeedless)
		}
		return groups, nil
	})
}

// GoOnWithout lets the groups that wait for a dead machine serve. They lose what only that machine had.
func (h *Host) GoOnWithout(ctx context.Context, dead int) error {
	o := order{Without: &dead, Against: map[int]core.Evidence{}}
	return h.give(ctx, o, func(answers []survey) (groups []int, _ error) {
		if answers[dead].Groups != nil {
			return nil, fmt.Errorf("%s answers, so %w", h.Address(dead), ErrNeedless)
		}
		for group := range h.seats {
			places := machinesOf(h.latestRoster(group, answers))
			if !slices.Contains(places[:], dead) || h.carriedOut(o, group, answers) {
				continue
			}
			for _, r := range h.combine(group, answers).Replicas {
				if r.Machine != dead && (r.Phase == core.Unreachable || r.Phase == core.Halted) {
					return nil, fmt.Errorf("shard %d needs two replicas, and the one on %s is %v too", group+1, h.Address(r.Machine), r.Phase)
				}
			}
			groups, o.Against[group] = append(groups, group), evidenceOfLoss(group, places, answers)
		}
		if groups == nil {
			return nil, fmt.Errorf("no shard waits for %s, so %w", h.Address(dead), ErrNeedless)
		}
		return groups, nil
	})
}

// evidenceOfLoss finds some if one survivor has lost its disk, and the other may have been left out of commits.
func evidenceOfLoss(group int, places [3]int, answers []survey) core.Evidence {
	empty, unsure := false, false
	for i, machine := range places {
		own, answered := answers[machine].Groups[group]
		empty = empty || own.Empty
		unsure = unsure || answered && !own.Empty && own.Unused == 0 && own.Replicas[i].Phase != core.Current
	}
	if empty && unsure {
		return core.WentBack
	}
	return 0
}
