package store

// All the stores that an inbox ever has share one count of syncs for each shard. A store that begins, or gives up later history,
// goes on far beyond every count that is known, and a held one counts nothing. So a shard is behind that count
// exactly if a later state has served, be it one of its own or another store's, lone or replicated.

// EraSyncs is the least by which a new era's count exceeds all that are known. No machine's news of a count lags by half as much.
const EraSyncs = 1 << 22

type syncCount uint64

func (n *syncCount) fields(c *codec) { numbers(c, (*uint64)(n)) }

func (s *shard) counted() uint64 {
	if s.Counted == nil {
		return 0
	}
	return s.Counted(int(s.ordinal.Index))
}

// beginEra goes by the clock too, since the store that this one replaces may have run on other machines.
func (t *txn) beginEra() {
	t.Era, t.Syncs = randomID(), max(max(t.Syncs, t.counted)+EraSyncs, uint64(max(0, t.now.UnixMicro())))
}

// servedEra is zero in a held shard, which must give out nothing that counts against the latest store.
func (t *txn) servedEra() (era [16]byte) {
	if !t.isHeld() {
		era = t.Era
	}
	return era
}

// judgeCount is part of every transaction, since another machine may tell of a count at any time.
func (t *txn) judgeCount() {
	if t.counted > t.Syncs && (t.Hold.Cause < WentBack || t.hasOutlivedItsHold()) {
		t.holdAnew(WentBack)
	}
}

// hasOutlivedItsHold reports whether a store has been resumed since this one's hold began.
func (t *txn) hasOutlivedItsHold() bool {
	row, _ := t.snapshot.get(heldAtKey()) // an earlier release's hold has none, and a damaged one shows nothing
	then, err := decode[syncCount](row)
	return len(row) > 0 && err == nil && t.counted >= uint64(then)+EraSyncs
}
