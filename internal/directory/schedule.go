package directory

import (
	"time"

	"lanternpost/internal/directory/consensus"
)

// MaxStaleness is how far an epoch may lengthen when no successor is agreed.
const MaxStaleness = 7 * 24 * time.Hour

// Grace is the longest, either side of a boundary, that relays accept both epochs.
func Grace(epoch time.Duration) time.Duration { return clamp(epoch/4, time.Second, 30*time.Second) }

// clockTolerance is how wrong a tracker's time may be. Relays take it off the grace.
func clockTolerance(epoch time.Duration) time.Duration { return Grace(epoch) / 4 }

// Lead is how long before an epoch ends the authorities vote on the next.
func Lead(epoch time.Duration) time.Duration { return max(epoch/4, min(epoch, 4*time.Second)) }

// Late returns how long doc has outlasted its epoch, or 0 while its successor may merely be a little slow.
func Late(doc *consensus.Document, now time.Time) time.Duration {
	if over := now.Sub(end(doc)); over > Lead(doc.Length) {
		return over
	}
	return 0
}

// fetchTime returns when to ask for the successor of doc, for a draw in [0,1).
// Those who ask a mirror go after those who ask the authorities, as mirrors do.
func fetchTime(doc *consensus.Document, mirrored bool, draw float64) time.Time {
	ahead := 0.5 + 0.3*draw
	if mirrored {
		ahead = 0.15 + 0.3*draw
	}
	return end(doc).Add(-time.Duration(ahead * float64(Lead(doc.Length))))
}

func end(doc *consensus.Document) time.Time { return doc.Start.Add(doc.Length) }

func expired(doc *consensus.Document, now time.Time) bool { return now.Sub(end(doc)) > MaxStaleness }

func clamp(d, least, most time.Duration) time.Duration { return min(max(d, least), most) }
