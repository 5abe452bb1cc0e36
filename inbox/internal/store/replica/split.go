package replica

import (
	"context"
	"fmt"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/base/kv"
)

// Each group goes on with the store that two of its replicas hold. On more than three machines, a restore that leaves
// several out would so take back some groups and not others. A restored machine looks for that, and has all stop serving.

const (
	splitCheckEvery = 500 * time.Millisecond
	// splitHold is how long a machine serves nothing after it has been told.
	splitHold = 3 * time.Second
)

var (
	splitProblem = Problem{What: "a restore has taken back some shards and not others, so none serves", Remedy: "stop the machines that it left out, restore the same backup on each, and start them"}
	errSplit     = fmt.Errorf("%w: %s", kv.ErrUnavailable, splitProblem.What)
)

// Restore is one that has been made on this machine, and may have left others out.
type Restore struct {
	Origin uint64 // of the first group; the others' count on from that
	Whole  func() // is called once every group has been seen to serve its store
}

func (h *Host) watchRestore(ctx context.Context, r *Restore) {
	for pause.For(ctx, splitCheckEvery) {
		switch joined, alike, others := h.countServed(ctx, r.Origin); {
		case joined+alike == len(h.groups):
			r.Whole()
			return
		case joined > 0 && others > 0:
			h.noteSplit()
			for machine := range h.config.Machines {
				h.sendSurvey(machine, survey{Split: true})
			}
		}
	}
}

// countServed counts the groups that have a leader: those in which this machine's restore takes part, those elsewhere or refilled here
// that have its origin, which an earlier restore of the same backup has too, and those that serve another store.
func (h *Host) countServed(ctx context.Context, firstOrigin uint64) (joined, alike, others int) {
	answers := h.askAll(ctx)
	for group := range h.groups {
		leader, origin := h.combine(group, answers).Leader, firstOrigin+uint64(group)
		if leader < 0 || answers[leader][group].Leader != leader {
			continue
		}
		switch own, held := answers[h.config.Self][group]; {
		case answers[leader][group].Origin != origin || own.Origin == origin && own.isOddOne():
			others++
		case !held || own.Leader == leader && !own.restored:
			alike++
		case own.Leader == leader:
			joined++
		}
	}
	return joined, alike, others
}

func (h *Host) noteSplit() { h.splitAt.Store(new(time.Now())) }

func (h *Host) isSplit() bool {
	at := h.splitAt.Load()
	return at != nil && time.Since(*at) < splitHold
}
