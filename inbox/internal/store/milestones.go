package store

import (
	"context"
	"math"
	"slices"

	"lanternpost/internal/base/kv"
)

// An entry that was dated under a clock which was ahead would outstay the retention, and hold up those behind it.
// So sweeps note how far the log has come. Such a note is dated as a message would be, and all before it is due when it is.

// milestonesPerRetention leaves room in a list for those that are overdue.
const milestonesPerRetention = 240

type milestone struct {
	Place Place
	Time  int64
}

// milestones rise in both place and time.
type milestones []milestone

func (m *milestones) fields(c *codec) {
	list(c, (*[]milestone)(m), func(one *milestone) {
		numbers(c, &one.Place)
		numbers(c, &one.Time)
	})
}

func milestonesKey() key { return in(tableAgeing).byte('m') }

// noteMilestone is called in lane 0's turn.
func (t *txn) noteMilestone() {
	value, err := t.snapshot.get(milestonesKey())
	t.note(unlessDamage(err))
	all, _ := decode[milestones](value) // without them, a message is only late
	next := milestone{t.Head, t.stamp()}
	all = slices.DeleteFunc(all, func(old milestone) bool { return stepEnd(old.Time) > stepEnd(next.Time) })
	var last milestone
	if len(all) > 0 {
		last = all[len(all)-1]
	}
	if last.Place < next.Place && stepEnd(next.Time)-stepEnd(last.Time) >= t.limits.Retention.Milliseconds()/milestonesPerRetention {
		t.save(milestonesKey(), new(append(all[max(0, len(all)+1-math.MaxUint8):], next)))
	}
}

// lastDue returns the place of the last milestone that has passed the retention, or 0.
func (d deadlines) lastDue(all milestones) (place Place) {
	for _, one := range all {
		if d.isDue(one.Time) {
			place = one.Place
		}
	}
	return place
}

// sweepToMilestone deletes the misdated entries before one that is due.
func (d deadlines) sweepToMilestone(ctx context.Context) error {
	if d.inForce().Retention == math.MaxInt64 {
		return nil
	}
	all, err := fetch[milestones](ctx, d.shard, milestonesKey())
	if d.lastDue(all) == 0 {
		return unlessAbsent(err)
	}
	return d.eachUntil(ctx, in(tableLog), after(logKey(d.lastDue(all))), 1, new(bool), func(pair kv.Pair) (task, error) {
		entry, err := decode[entryRecord](pair.Value)
		if err != nil || stepStart(entry.Time) < d.kept {
			return task{}, err
		}
		return d.entryTask(pair.Key, entry, func(t *txn, place Place) {
			if present, _ := load[milestones](t, milestonesKey()); place <= d.lastDue(present) { // unless the store has just gone back
				t.removeSame(place, entry)
			}
		}), nil
	}).err()
}
