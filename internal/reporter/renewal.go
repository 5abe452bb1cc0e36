package reporter

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"lanternpost/inbox"
)

// A Take is a note, which retention deletes by its own age. So its owner repeats it once the source has written again, and also if
// an earlier release has given it no subject. A repeat has the same turn, and so changes nothing while the first is there.

// renewalRest is the time between two tries that fail.
const renewalRest = time.Minute

// renewTakes needs d.refreshing.
func (d *Desk) renewTakes(ctx context.Context) {
	for id, source := range d.known() {
		if source.TakenBy != d.Name() || source.Stale || source.Tips == 0 || time.Since(d.unrenewed[id]) < renewalRest || !d.isRenewalDue(source) {
			continue
		} else if delete(d.unrenewed, id); !d.renewTake(ctx, id, source.Stream.Newest) {
			d.unrenewed[id] = time.Now()
		}
	}
}

// isRenewalDue waits for half the age of the oldest note on the source. That is within half the retention, and ever longer without one.
func (d *Desk) isRenewalDue(source *Source) bool {
	notes := d.Thread(source.Stream.ID).notes
	for _, note := range slices.Backward(notes) {
		if note.Turn > 0 && note.Subject != nil {
			return source.Stream.Newest > note.After && 2*time.Since(note.Written) >= time.Since(notes[0].Written)
		}
	}
	return true
}

func (d *Desk) renewTake(ctx context.Context, id inbox.StreamID, newest inbox.Place) (renewed bool) {
	t, said, err := d.begin(ctx, id)
	if err != nil {
		return false
	}
	last := t.standing().last
	sharers, _ := t.sharers()
	readers, err := d.mayGet(ctx, sharers)
	const others = 1 // a colleague's private tip may have been deleted
	if err != nil || last.Owner != d.Name() || t.DoubtNow(ctx, others) != nil || t.checkUnclaimed() != nil {
		return false
	}
	said.Turn, said.Owner, said.After = last.Turn, last.Owner, max(said.After, newest)
	if _, err = t.postFor(ctx, rand.Text(), said, readers); err != nil {
		return false
	}
	return d.readNewNotes(ctx) == nil
}
