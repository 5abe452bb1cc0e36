package store

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"lanternpost/internal/message"
)

const (
	// MaxAttemptPause is how long an unfinished body keeps room that its stream needs, without a sign of life.
	MaxAttemptPause = time.Minute
	// leastSignGap is how long a sign of life stands for any that follow it.
	leastSignGap = 5 * time.Second
	// maxCrowdedPause is the same for room that other streams need.
	maxCrowdedPause = time.Hour
	// maxAttempts is how many spools, and how many uploads, are looked at in one go.
	maxAttempts = 256
)

// need is what something new asks of one of its stream's accounts.
type need struct {
	account *account
	size    int64
	shared  int64                // of that, what the store holds already
	upload  message.AttachmentID // if it is the rest of one
	// begins marks a new upload. That leaves room for those that move to finish, or none might.
	begins bool
	// replaces, if set, reports whether a spool is an earlier attempt at the same thing.
	replaces func(spoolRecord) bool
}

// attempt is an unfinished body.
type attempt struct {
	held, owed int64 // what it has been charged, and still will be
	active     int64 // 0 if it has been replaced
	behind     bool  // it has further to go than the upload that needs its room
	evict      func()
}

// makeRoom reports why a need cannot be met, or 0. Only saved data, and other streams, can be a
// cause of ErrQuota or ErrFull. The stream's own attempts give way if they have been replaced or
// have paused, and while they move the answer is ErrBusy. But of uploads under way, the nearest
// to its end goes on, or each would wait for the others.
func (t *txn) makeRoom(s *stream, n need) message.Code {
	if n.begins && t.meetsAfter(s, n, 0, s.Declared) == 0 || !n.begins && t.meets(s, n) == 0 {
		return 0
	}
	attempts, all := t.attempts(s, n)
	slices.SortFunc(attempts, func(a, b attempt) int { return cmp.Compare(a.active, b.active) })
	var idle []attempt
	var unfinished, yielding, owed int64
	for _, a := range attempts {
		if unfinished += a.held; a.behind || t.hasPaused(a.active) {
			idle, yielding = append(idle, a), yielding+a.held
		} else if n.begins {
			owed += a.owed
		}
	}
	if refusal := t.meetsAfter(s, n, unfinished, 0); refusal != 0 && all {
		t.crowded = t.crowded || refusal == message.ErrFull && t.spaceIsShort()
		return refusal
	} else if all && t.meetsAfter(s, n, yielding, owed) != 0 {
		return message.ErrBusy
	}
	for _, a := range idle {
		if t.meetsAfter(s, n, 0, owed) == 0 {
			break
		}
		a.evict()
	}
	if t.meetsAfter(s, n, 0, owed) != 0 {
		return message.ErrBusy // until the rest have been looked at, or the disk is reclaimed
	}
	return 0
}

// hasPaused judges the time of an attempt's last sign of life, which a wrong clock may have put ahead.
func (t *txn) hasPaused(active int64) bool { return apart(t.now, active) >= MaxAttemptPause }

// needsSign reports whether a sign of life is worth a write. One in a call that is repeated after a failover is not.
func (t *txn) needsSign(active int64) bool { return apart(t.now, active) >= leastSignGap }

func apart(now time.Time, date int64) time.Duration { return now.Sub(time.UnixMilli(date)).Abs() }

// meetsAfter is meets, as if some bytes had been freed, and some more were needed.
func (t *txn) meetsAfter(s *stream, n need, freed, more int64) message.Code {
	defer func(a account, bytes, room int64) { *n.account, t.Bytes, t.room = a, bytes, room }(*n.account, t.Bytes, t.room)
	*n.account = account{n.account.Bytes - freed, max(0, n.account.Borrowed-freed)}
	t.Bytes -= freed
	t.addRoom(freed)
	n.size = max(n.size, n.size+more)
	return t.meets(s, n)
}

// attempts returns what else is unfinished in a need's account, and whether that is all.
func (t *txn) attempts(s *stream, n need) (attempts []attempt, all bool) {
	if n.account.Bytes == 0 && s.id != nobody {
		return nil, true
	}
	spools, all := rowsOf[spoolRecord](t, in(tableSpool).id(s.alias))
	for body, spool := range spools {
		if n.replaces != nil && n.replaces(spool) {
			spool.Active = 0
		}
		if spool.account(s) == n.account && !spool.Shared {
			attempts = append(attempts, attempt{spool.Size + entryCost, 0, spool.Active, false, func() { t.discard(s, body) }})
		}
	}
	if n.account != &s.Sent {
		return attempts, all
	}
	uploads, allUploads := rowsOf[uploadRecord](t, in(tableUpload).id(s.alias))
	delete(uploads, n.upload)
	for id, upload := range uploads {
		behind := n.upload != message.AttachmentID{} && cmp.Or(cmp.Compare(upload.owed(), n.size), bytes.Compare(id[:], n.upload[:])) > 0
		attempts = append(attempts, attempt{upload.held(), upload.owed(), upload.Active, behind, func() { t.evict(s, id, &upload) }})
	}
	return attempts, all && allUploads
}

// evictPaused frees the room of long-paused uploads, if something has been refused while space was
// short. They could otherwise fill the store between them, with nothing for the service to delete.
func (s *shard) evictPaused(ctx context.Context) error {
	if !s.sweeper.crowded.Swap(false) {
		return nil
	}
	since := s.Now().Add(-maxCrowdedPause).UnixMilli()
	paused := func(upload uploadRecord) bool { return upload.Active <= since }
	return s.each(ctx, in(tableUpload), whenDue(s, paused, func(t *txn, stream *stream, k key, upload uploadRecord) {
		if t.spaceIsShort() {
			t.evict(stream, lastID(k), &upload)
		}
	}))
}

// rowsOf returns the first records whose keys are a prefix and an ID, as the transaction has left
// them, and whether those are all.
func rowsOf[R any, P recordOf[R]](t *txn, prefix keyBuilder) (_ map[[16]byte]R, all bool) {
	records, stored := map[[16]byte]R{}, t.scan(prefix, prefix.end(), maxAttempts)
	for _, pair := range slices.Concat(stored, t.writes) {
		if id, found := bytes.CutPrefix(pair.Key, prefix); found && pair.Value == nil {
			delete(records, [16]byte(id))
		} else if found {
			record, err := decode[R, P](pair.Value)
			t.note(err)
			records[[16]byte(id)] = record
		}
	}
	return records, len(stored) < maxAttempts
}
