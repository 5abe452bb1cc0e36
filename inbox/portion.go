package inbox

import (
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// A source that gets no answer tries another process, and brings all its messages again. If a late shard took those whole, its
// queue would outlast the sources' patience, and hold only batches that nobody awaits. Each receipt renews that patience, so
// a connection saves one message at first, and then as many as would take portionTime at the pace of its last batch.
const portionTime = 2 * time.Second

// portion is how many small messages a connection may save at once, beyond the first.
type portion int

// after returns the portion that follows a batch.
func (p portion) after(messages int, took time.Duration) portion {
	fits := portion(min(time.Duration(max(messages, 1))*portionTime/max(took, 1), message.WindowCount)) - 1
	if took < portionTime {
		return max(p, fits)
	}
	return max(0, fits)
}

// cut returns the messages that must wait for a later batch, with their memory.
func (p portion) cut(batch *store.Batch, borrowed *loan) (rest []store.Incoming, restsLoan loan) {
	count := int(p) + 1
	if len(batch.Messages) <= count || borrowed.long+borrowed.bulk > 0 {
		return nil, loan{}
	}
	batch.Messages, rest = batch.Messages[:count:count], batch.Messages[count:]
	for _, incoming := range rest {
		restsLoan.chat += int64(len(incoming.Body) + frameCost)
	}
	borrowed.chat -= restsLoan.chat
	return rest, restsLoan
}
