package check

import (
	"time"

	"lanternpost/lab/journal"
)

// holds checks that an inbox is held after each return to a copy of its files, and at no other time.
func (v Verdict) holds(events []journal.Event) {
	type disk struct {
		since        time.Time
		due, allowed bool // a hold
	}
	disks := map[string]disk{}
	for _, e := range events {
		d, held := disks[e.Host], e.Text != ""
		switch {
		case e.Kind == journal.DiskLost:
			disks[e.Host] = disk{e.Time, e.Backup != 0, e.Backup != 0}
			continue
		case e.Kind != journal.Started || during(e).from.Before(d.since):
			continue
		case held && !d.allowed:
			v.broke(Hold, e, "the inbox is held as %s, though it has kept its disk", e.Text)
		case !held && d.due:
			v.broke(Hold, e, "the inbox serves from an old disk, and was never held")
		case d.due:
			v.Counts["old disks held"]++
		}
		disks[e.Host] = disk{since: d.since, allowed: held}
	}
}
