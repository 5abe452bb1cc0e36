package node

import (
	"time"

	"lanternpost/internal/lab/figures"
	"lanternpost/internal/lab/traffic/messages"
)

// journalLag is left for an answer to reach the journal after it came.
const journalLag = 100 * time.Millisecond

// Waits describes a client host's small messages, for the network page.
type Waits struct {
	Answered figures.Histogram // since the last sample
	Overdue  int               // unanswered now, and over a second old
}

func (u *users) waits(from, to time.Time) *Waits {
	w, zero := &Waits{Answered: figures.Histogram{}}, u.zero()
	after, until := from.Add(-journalLag).UnixNano(), to.Add(-journalLag).UnixNano()
	u.senders.Inspect(func(ledger *messages.Ledger) {
		for i, stream := range ledger.Streams {
			for j, m := range stream.Messages {
				due := zero.Add(m.At)
				if due.After(to) {
					break
				}
				if !m.Small || m.Payload < 0 {
					continue
				}
				fate := &ledger.Fates[i][j]
				if at := fate.WaitedUntil(m); after < at && at <= until {
					w.Answered.AddWait(max(time.Unix(0, at).Sub(due), 0))
				} else if at == 0 && !fate.Abandoned && to.Sub(due) > time.Second {
					w.Overdue++
				}
			}
		}
	})
	return w
}
