package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/base/kv"
)

// A restore takes effect in every group or in none. A restored replica elects no first leader until its machine has a roll:
// a list of unused replicas of one backup that prevail in every group. A machine makes a roll when it sees such replicas, or
// copies one that lists its own. It keeps that before it acts, so whoever finds a group begun also finds the roll.
//
// Each restore draws new founders, by which a roll lists replicas. So an earlier restore of the same backup counts for nothing.

const (
	rollCallEvery = 250 * time.Millisecond
	// splitHold is how long a machine serves nothing after it has been told.
	splitHold = 3 * time.Second
	// latePatience is how long two restored replicas wait for a silent third, which may only be starting.
	latePatience = 5 * time.Second
)

var (
	heldProblem  = Problem{What: "a restore waits until it has reached two machines of every shard", Remedy: "restore the same backup on every machine, and start them all"}
	splitProblem = Problem{What: "a restore has taken back some shards and not others, so none serves", Remedy: "stop the machines that it left out, restore the same backup on each, and start them"}
	errSplit     = fmt.Errorf("%w: %s", kv.ErrUnavailable, splitProblem.What)
)

// Restore is the last that was made on this machine.
type Restore struct {
	Origin uint64                    // of the first group; the others' count on from that
	Roll   []uint64                  // if it has been kept
	Keep   func(roll []uint64) error // makes it outlast a power cut
}

// roll returns nil if this machine has none.
func (h *Host) roll() []uint64 {
	if kept := h.keptRoll.Load(); kept != nil {
		return *kept
	} else if h.config.Restore != nil {
		return h.config.Restore.Roll
	}
	return nil
}

func (h *Host) awaitsRoll() bool { return h.config.Restore != nil && h.roll() == nil }

func (h *Host) isHeld() bool {
	return slices.ContainsFunc(h.running(), func(g *Group) bool { return g.status.Load().Held })
}

// beginRestore ends once every replica that the restore made here has taken an entry.
func (h *Host) beginRestore(ctx context.Context) {
	if h.awaitsRoll() {
		h.callRoll(ctx)
	}
	isUnused := func(g *Group) bool { return g.status.Load().Unused != 0 }
	for h.roll() != nil && slices.ContainsFunc(h.running(), isUnused) && pause.For(ctx, latePatience) {
		answers := h.askAll(ctx)
		for _, g := range h.running() {
			if silent, found := h.config.silentThird(g.number, answers); found {
				h.obey(order{Groups: []int{g.number}, Without: &silent})
			}
		}
	}
}

// silentThird finds the machine for which a group's two unused replicas wait. They need not, since a restore gives up whatever that has, and is held.
func (c Config) silentThird(group int, answers []survey) (silent int, found bool) {
	restored := 0
	for _, machine := range c.Chart.First[group] {
		if s := answers[machine].Groups[group]; answers[machine].Groups == nil {
			silent, found = machine, true
		} else if s.Unused != 0 && s.Origin == c.Restore.Origin+uint64(group) {
			restored++
		}
	}
	return silent, found && restored == 2
}

// callRoll ends once this machine has a roll, or all its replicas have joined stores that others began.
func (h *Host) callRoll(ctx context.Context) {
	for h.isHeld() && pause.For(ctx, rollCallEvery) {
		roll, split := h.config.judgeRestore(h.askAll(ctx))
		if split { // what the other groups confirmed would be lost as the restore is finished
			for _, machine := range h.Chart().Members() {
				h.sendSurvey(machine, survey{Split: true})
			}
		} else if roll != nil && h.release(roll) {
			return
		}
	}
}

func (h *Host) release(roll []uint64) bool {
	if err := h.config.Restore.Keep(roll); err != nil {
		h.rollFailed.Do(func() {
			h.config.Logger.Error("the restore waits until this machine can write to its store's folder", "error", err)
		})
		return false
	}
	h.keptRoll.Store(&roll)
	for _, g := range h.running() {
		g.events.add(func() { g.replica.Release() })
	}
	return true
}

// judgeRestore returns a roll for this machine. Failing that, it reports whether the restore prevails in one group and is outvoted in another.
func (c Config) judgeRestore(answers []survey) (roll []uint64, split bool) {
	var listed []uint64
	for _, answer := range answers {
		for _, own := range answers[c.Self].Groups {
			if slices.Contains(answer.Roll, own.Unused) {
				return answer.Roll, false
			}
		}
		listed = append(listed, answer.Roll...)
	}
	whole, waits, outvoted := true, false, false
	for group, machines := range c.Chart.First {
		var restored, unlisted, empty, others int
		for _, machine := range machines {
			switch s, answered := answers[machine].Groups[group]; {
			case s.Unused != 0 && s.Origin == c.Restore.Origin+uint64(group):
				if restored, roll = restored+1, append(roll, s.Unused); !slices.Contains(listed, s.Unused) {
					unlisted++
				}
			case s.Empty:
				empty++
			case answered:
				others++
			}
		}
		prevail := func(replicas int) bool { return replicas >= 2 || replicas == 1 && empty == 2 }
		whole, waits, outvoted = whole && prevail(restored), waits || prevail(unlisted), outvoted || others >= 2
	}
	if !whole {
		return nil, waits && outvoted
	}
	return roll, false
}

func (h *Host) noteSplit() { h.splitAt.Store(new(time.Now())) }

func (h *Host) isSplit() bool {
	at := h.splitAt.Load()
	return at != nil && time.Since(*at) < splitHold
}
