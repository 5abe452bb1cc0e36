package node

import (
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/traffic/messages"
)

// journalLag is left for an answer to reach the journal after it came.
const journalLag = 100 * time.Millisecond

// Waits describes a client host's messages, for whoever watches a run.
type Waits struct {
	Answered figures.Histogram // small ones, since the last sample
	Overdue  int               // small ones that are unanswered now, and over a second old
	// Offered is the payload of all that fell due since the last sample, and Carried of all that were answered.
	Offered, Carried int64
}

func (u *users) waits(from, to time.Time) *Waits {
	w, zero := &Waits{Answered: figures.Histogram{}}, u.zero().UnixNano()
	after, until := from.Add(-journalLag).UnixNano(), to.Add(-journalLag).UnixNano()
	u.senders.Inspect(func(ledger *messages.Ledger) {
		for i, stream := range ledger.Streams {
			for j, m := range stream.Messages {
				due, fate := zero+int64(m.At), &ledger.Fates[i][j]
				if due > until {
					break
				}
				if m.Payload < 0 {
					continue
				}
				if due > after {
					w.Offered += m.Payload
				}
				switch at := fate.WaitedUntil(m); {
				case after < at && at <= until:
					w.Carried += m.Payload
					if m.Small {
						w.Answered.AddWait(time.Duration(max(at-due, 0)))
					}
				case m.Small && at == 0 && !fate.Abandoned && to.UnixNano()-due > int64(time.Second):
					w.Overdue++
				}
			}
		}
	})
	return w
}
