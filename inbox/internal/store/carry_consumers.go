package store

import (
	"maps"
	"strings"
)

// noteProgress finds the runs of the backup's messages that each consumer has acknowledged in the old store. It follows noteDeletions.
func (c *Comparison) noteProgress(backup, old stoppedShard) error {
	consumers, err := consumersIn(old.read.ctx, old.read.from)
	maps.DeleteFunc(consumers, func(_ string, r consumerRecord) bool { return strings.HasPrefix(string(r.Name), TemporaryConsumer) })
	if err != nil || len(consumers) == 0 {
		return err
	}
	deleted := map[Ref]bool{}
	for _, item := range c.items {
		deleted[item.message] = true
	}
	was, is := newTxn(backup.read, backup.names), newTxn(old.read, old.names)
	var progress []carried
	open := map[string]int{} // where in progress each consumer's unbroken run is
	for _, k := range was.keysUnder(in(tableLog)) {
		place := Place(lastNumber(k))
		restored, _ := load[entryRecord](was, k)
		replaced, held := load[entryRecord](is, k)
		same := held && replaced.id(place) == restored.id(place)
		for row, record := range consumers {
			switch at, running := open[row]; {
			case !held && deleted[NewRef(uint64(place), restored.id(place))]:
			case !same || !record.Acked.has(place):
				delete(open, row)
			case running:
				progress[at].acked[1] = place
			default:
				open[row], progress = len(progress), append(progress, carried{consumer: consumer(record.Name), acked: [2]Place{place, place}})
			}
		}
	}
	if was.note(is.err); was.err == nil {
		c.progress = progress
	}
	return was.err
}

// KeepProgress adds the consumers' acknowledgements to the carry.
func (c *Comparison) KeepProgress() { c.items = append(c.items, c.progress...) }

func (t *txn) acknowledgeAgain(item carried) {
	acked := t.acked(item.consumer)
	acked.add(item.acked[0], item.acked[1])
	_ = t.setAcked(item.consumer, acked) // past a bound, those messages come again
}
