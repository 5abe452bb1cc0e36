package directory

import (
	"context"
	"errors"
	"time"

	"lanternpost/internal/directory/consensus"
)

// outcome is how a fetch ended. The zero outcome says that none is needed.
type outcome struct {
	began time.Time
	err   error
	next  chan struct{} // closes when there is a newer outcome
}

func (t *Tracker) announce(o outcome) {
	o.next = make(chan struct{})
	if old := t.outcome.Swap(&o); old != nil {
		close(old.next)
	}
}

// untimely reports whether the time lies outside doc's epoch and the grace.
func (t *Tracker) untimely(doc *consensus.Document) bool {
	now, grace := t.Now(), Grace(doc.Length)
	return now.Before(doc.Start.Add(-grace)) || now.After(end(doc).Add(grace))
}

// Timely reports whether the consensus vouches for the time, which lies within its epoch.
func (t *Tracker) Timely() bool {
	doc := t.Current()
	return doc != nil && !t.untimely(doc)
}

// Overdue reports whether a client must hear from the network before it draws a
// relay: the consensus that it holds is out of date by its clock, and no entries have
// lately said that there is no newer one. It never blocks.
func (t *Tracker) Overdue() bool { return t.overdue(t.Current()) }

func (t *Tracker) overdue(doc *consensus.Document) bool {
	if doc == nil || t.cfg.Mirror == nil || !t.untimely(doc) {
		return false
	}
	at := t.canvassedAt.Load()
	return at == nil || t.Now().Sub(*at).Abs() > max(doc.Length/2, 10*time.Second)
}

// InForce is Wait for those who draw relays: it also waits while the tracker is
// Overdue, and then fails if a fetch does. It needs Run.
func (t *Tracker) InForce(ctx context.Context) (*consensus.Document, error) {
	for called, hurried := time.Now(), false; ; hurried = true {
		changed, last := t.Changed(), t.outcome.Load()
		doc := t.Current()
		switch {
		case doc != nil && !t.overdue(doc) && doc == t.Current():
			return doc, nil
		case doc != nil && hurried && last.err != nil && !last.began.Before(called):
			return nil, last.err
		case doc != nil || !hurried:
			t.awaited.Store(true)
			t.Refresh()
		}
		select {
		case <-changed:
		case <-last.next:
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), t.LastError())
		}
	}
}
