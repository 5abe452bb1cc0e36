package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// A shard that has evidence of being old is held: it serves no source, consumer or named token until Resume.
// The hold is in the shard's header, so it outlasts a reboot and reaches every replica.

// ErrHeld is the answer to a call that a held store does not serve.
var ErrHeld = errors.New("the inbox is held, since its store may be old; its operator can see why with `lanternpost inbox status`")

// Cause says why a store is held. A greater one says more.
type Cause uint8

// A store that is only copied or imported may be the latest. One that has a later cause is not.
const (
	Copied Cause = iota + 1
	Imported
	WentBack
	Restored
)

var causeNames = []string{"", "copied", "imported", "went_back", "restored"}

func (c Cause) String() string { return causeNames[min(c, Restored)] }

// MarshalText implements encoding.TextMarshaler.
func (c Cause) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cause) UnmarshalText(text []byte) error {
	i := slices.Index(causeNames, string(text))
	if i < 0 {
		return fmt.Errorf("%w: %q is no cause of a hold", ErrInvalid, text)
	}
	*c = Cause(i)
	return nil
}

// holdRecord has no cause in a shard that serves.
type holdRecord struct {
	Cause   Cause
	ID      [16]byte // drawn where it began; without a cause, the one that Resume was last given
	Written int64    // when the shard had last been written by then, roughly
}

func (r *holdRecord) fields(c *codec) {
	c.byte((*uint8)(&r.Cause))
	c.array(r.ID[:])
	numbers(c, &r.Written)
}

// Hold describes why a store is held.
type Hold struct {
	Cause Cause `json:"cause"`
	// LastWritten is when the store had last been written before the hold, to within ten minutes.
	LastWritten time.Time `json:"last_written,omitzero"`
	// AsOf names this hold, so that a Resume which comes late ends no other.
	AsOf AsOf `json:"as_of"`
}

// The rows of tableHold.
func signKey() key             { return in(tableHold).byte('s') }       // → the Cause for which the next start holds it
func unbackedKey() key         { return in(tableHold).byte('b') }       // → 1, from an upgrade of a format before 6 until a backup
func heldAtKey() key           { return in(tableHold).byte('c') }       // → the greatest count of syncs that was known as the hold began
func resumedKey() key          { return in(tableHold).byte('d') }       // → resumption, in the first shard
func repliesAtKey(a alias) key { return in(tableHold).byte('r').id(a) } // → repliesAtHold

// HoldAtStart holds a shard that has been filled from a backup or a database, from its first start on.
// It writes the same bytes on every machine.
func HoldAtStart(ctx context.Context, filled kv.DB, why Cause) error {
	return BackupPage{Writes: []kv.Pair{{Key: signKey(), Value: []byte{byte(why)}}, {Key: unbackedKey()}}}.Apply(ctx, filled)
}

func (t *txn) isHeld() bool { return t.Hold.Cause != 0 }

func (t *txn) hold(why Cause) { t.joinHold(why, randomID()) }

// holdAnew is for a store that has come back. A hold that it has brought along may have ended since, so it must spare no reply.
func (t *txn) holdAnew(why Cause) {
	t.noteComingBack()
	why, t.Hold = max(why, t.Hold.Cause), holdRecord{}
	t.hold(why)
}

// joinHold keeps the greater cause, if the shard is held already. A hold that comes after its own end does nothing.
func (t *txn) joinHold(why Cause, id [16]byte) {
	if !t.isHeld() && t.Hold.ID == id {
		return
	} else if !t.isHeld() {
		t.Hold = holdRecord{ID: id, Written: t.headerBefore.Clock.Time}
		t.save(heldAtKey(), new(syncCount(max(t.counted, t.Syncs))))
		t.notices = append(t.notices, notice{kind: noticeUnknown}) // so that connections and readers ask again
	}
	t.Hold.Cause = max(t.Hold.Cause, why)
}

// judgeAge is part of a shard's first transaction.
func (t *txn) judgeAge(copied bool) {
	if t.headerBefore.Version == 0 { // a store that this new one replaces must be behind it
		t.beginEra()
	} else if t.Era == [16]byte{} { // the same for each upgrade of a store of format 6, so that one's marks are evidence against another
		t.Era = t.names.digest(tableHold, message.StreamID{}, t.Upgrade)
	}
	sign := t.takeSign(signKey())
	if len(sign) == 1 {
		t.holdAnew(Cause(sign[0]))
	}
	if t.takeSign(oldLeapKey()) != nil || sign != nil {
		t.leap()
	}
	if copied {
		t.holdAnew(Copied)
	}
}

// takeSign reads and deletes a row.
func (t *txn) takeSign(k key) []byte {
	sign, err := t.snapshot.get(k)
	if t.note(kv.UnlessLasting(err)); sign != nil { // the rest of a damaged store must still serve
		t.delete(k)
	}
	return sign
}

// noteHold follows each commit.
func (s *shard) noteHold(t *txn) {
	if wasHeld := s.held.Swap(t.isHeld()); t.isHeld() && !wasHeld && s.OnHold != nil {
		s.OnHold()
	} else if !t.isHeld() && len(t.writes) > 0 && s.OnSync != nil {
		s.OnSync(int(s.ordinal.Index), t.Syncs)
	}
}

// IsHeld goes by the last commit.
func (s *shard) IsHeld() bool { return s.held.Load() }

// Hold holds every shard.
func (store *Store) Hold(ctx context.Context, why Cause) error {
	_, err := store.holds(ctx, why, randomID())
	return err
}

// SpreadHold is Held, and holds every shard if one is held, since they go back together.
func (store *Store) SpreadHold(ctx context.Context) (*Hold, error) {
	shards, err := store.presentHolds(ctx)
	hold := describeHold(shards)
	if hold != nil && slices.ContainsFunc(shards, func(shard holdCall) bool { return shard.Cause == 0 }) {
		_, err = store.holds(ctx, hold.Cause, firstHold(shards))
	}
	return hold, err
}

// Held returns nil unless a shard is held.
func (store *Store) Held(ctx context.Context) (*Hold, error) {
	shards, err := store.presentHolds(ctx)
	return describeHold(shards), err
}

// LastHold names the one that has last ended, if the store is known to serve. It is zero for a store that is neither restored nor a copy.
func (store *Store) LastHold(ctx context.Context) (id [16]byte, serves bool) {
	var call holdCall
	if store.do(ctx, 0, &call) != nil {
		return id, false
	}
	return call.ID, call.Cause == 0
}

// presentHolds first finishes any resumption that was interrupted. It reads the first shard before the others,
// so that it takes none of their holds for a new one because that shard's has just ended.
func (store *Store) presentHolds(ctx context.Context) ([]holdCall, error) {
	calls := make([]holdCall, store.count)
	err := store.do(ctx, 0, &calls[0])
	if err == nil && calls[0].resumed != nil {
		if err := store.releaseOthers(ctx, calls[0].ID, *calls[0].resumed); err != nil && !errors.Is(err, errNotLatest) {
			return nil, err
		}
	}
	others := together(store.count-1, func(i int) error { return store.do(ctx, i+1, &calls[i+1]) })
	if err != nil {
		return nil, err
	}
	return calls, others
}

func (store *Store) holds(ctx context.Context, why Cause, id [16]byte) ([]holdCall, error) {
	calls := slices.Repeat([]holdCall{{why: why, id: id}}, store.count)
	return calls, together(store.count, func(i int) error { return store.do(ctx, i, &calls[i]) })
}

// firstHold names the whole store's.
func firstHold(shards []holdCall) [16]byte {
	return shards[slices.IndexFunc(shards, func(shard holdCall) bool { return shard.Cause != 0 })].ID
}

func describeHold(shards []holdCall) (hold *Hold) {
	for _, shard := range shards {
		if shard.Cause == 0 {
			continue
		} else if hold == nil {
			hold = &Hold{AsOf: AsOf(fmt.Sprintf("%x", firstHold(shards)))}
		}
		hold.Cause = max(hold.Cause, shard.Cause)
		if written := time.UnixMilli(shard.Written).UTC().Truncate(time.Minute); shard.Written != 0 && written.After(hold.LastWritten) {
			hold.LastWritten = written
		}
	}
	return hold
}

// CheckServesTokens returns ErrHeld if the shard that has the named tokens is held.
func (store *Store) CheckServesTokens(ctx context.Context) error {
	var call holdCall
	if err := store.do(ctx, 0, &call); err != nil || call.Cause == 0 {
		return err
	}
	return ErrHeld
}

func (t *txn) isUnbacked() bool {
	row, err := t.snapshot.get(unbackedKey())
	t.note(unlessDamage(err))
	return row != nil
}

// noteBackup follows a backup's last page.
func (s *shard) noteBackup(ctx context.Context) error {
	return s.lane.change(ctx, operation{}, func(t *txn) { t.takeSign(unbackedKey()) })
}

// holdCall only reads, if it has no cause.
type holdCall struct {
	smallCall
	why Cause
	id  [16]byte
	holdRecord
	unbacked bool
	resumed  *resumption // unless every shard is known to have followed it
}

func (h *holdCall) request(c *codec) {
	c.byte((*uint8)(&h.why))
	c.array(h.id[:])
}

func (h *holdCall) answer(c *codec) {
	h.fields(c)
	if c.flags(&h.unbacked); !c.ended() {
		optionalPart(&h.resumed, c)
	}
}

func (h *holdCall) on(ctx context.Context, s *shard) error {
	why, id := h.why, h.id
	found, err := transact(ctx, s.lane, operation{looks: why == 0, ofHold: true}, func(t *txn) (holdCall, error) {
		if why != 0 {
			t.joinHold(why, id)
		}
		return holdCall{holdRecord: t.Hold, unbacked: t.isHeld() && t.isUnbacked(), resumed: t.unfinishedResumption()}, nil
	})
	h.holdRecord, h.unbacked, h.resumed = found.holdRecord, found.unbacked, found.resumed
	return err
}
