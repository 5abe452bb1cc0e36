package store

import "lanternpost/internal/message"

const (
	// entryCost is what a message, a reply, a chunk or an attachment counts for beside its content.
	entryCost = 128
	// rowCost is about what a database needs for a small row and its index, and streamCost for
	// a stream's record and its place in the roster.
	rowCost    = 128
	streamCost = 3 * rowCost
)

// The last sixth of the space, up to maxShared, is a shared reserve. Whoever has filled
// the rest, every stream can still borrow enough of it to chat.
const (
	sharedPart = 6
	maxShared  = 4 << 30
	// The most that each side of a stream may borrow, and of one that began while space was short.
	earlyLoan = 64 << 10
	lateLoan  = 8 << 10
	// loanPart keeps a loan to a part of what is free, in a small store.
	loanPart = 16
)

// free returns the bytes that the store can still take.
func (t *txn) free() int64 { return max(0, min(t.room, t.limits.Capacity-t.Bytes)) }

func (t *txn) shared() int64 { return min((t.Bytes+t.free())/sharedPart, maxShared) }

func (t *txn) spaceIsShort() bool { return t.free() < 2*t.shared() }

// fits reports why one of a stream's accounts may not grow by size, or 0. Each has a quota and a
// loan of its own, so that what others send to a source never stops it from sending.
func (t *txn) fits(s *stream, a *account, size int64) message.Code {
	return t.meets(s, need{account: a, size: size})
}

func (t *txn) meets(s *stream, n need) message.Code {
	if n.size > t.limits.Quota-n.account.Bytes-t.remainsIn(s, n.account) {
		return message.ErrQuota
	}
	return t.fitsStore(s, n.account, n.size-n.shared)
}

func (t *txn) fitsStore(s *stream, a *account, size int64) message.Code {
	if !t.hasRoom(size) || size > t.free() {
		return message.ErrFull
	}
	left, shared := t.free()-size, t.shared()
	loan, floor := int64(earlyLoan), int64(0)
	if s.Late && a == &s.Received { // below where the late sources stop, so that the service can answer them
		loan, floor = lateLoan, shared/8
	} else if s.Late {
		loan, floor = lateLoan, shared/4
	}
	if left >= t.withoutLoan(s, a) || left >= floor && a.Borrowed+size <= min(loan, t.free()/loanPart) {
		return 0
	}
	t.hasRoom(size + shared) // so that deleted space is reclaimed soon, if the disk is the limit
	return message.ErrFull
}

// withoutLoan returns how much must stay free for an account to grow without borrowing.
// A stream that the service has answered may use half of the reserve, unless its remains are a good part of that.
// The service may use a little more, so that it can answer those messages before it deletes them.
func (t *txn) withoutLoan(s *stream, a *account) int64 {
	shared := t.shared()
	if a == &s.Received {
		return t.keptFromService()
	} else if s.established() && t.remainsIn(s, a) < shared/loanPart {
		return shared / 2
	}
	return shared
}

func (t *txn) keptFromService() int64 { return t.shared() * 3 / 8 }

// answerable shortens a page to what a service has room to answer before it deletes any of it. If no reply fits, only deleting helps.
func (t *txn) answerable(limit int) int {
	const usualReply = 4 << 10
	room := t.free() - t.keptFromService()
	if room < usualReply { // it must borrow, and all of a page may be one stream's
		room = t.free() / loanPart
	}
	if room <= entryCost || !t.spaceIsShort() {
		return limit
	}
	return int(min(int64(limit), max(1, room/usualReply)))
}

func (t *txn) hasRoom(size int64) bool {
	t.short = t.short || size > t.room
	return size <= t.room
}

// addRoom does not overflow the room of a disk that cannot be seen.
func (t *txn) addRoom(size int64) { t.room = max(t.room, t.room+size) }

// charge counts against the limits what fits has allowed.
func (t *txn) charge(s *stream, a *account, size int64) {
	t.count(a, size)
	if t.free() >= t.withoutLoan(s, a) {
		a.Borrowed = 0
	} else {
		a.Borrowed += size
	}
}

func (t *txn) count(a *account, size int64) {
	a.Bytes += size
	t.Bytes += size
	t.room -= size
}

// refund gives back what was charged for something that is now deleted.
func (t *txn) refund(a *account, size int64) {
	a.Bytes -= size
	a.Borrowed = max(0, a.Borrowed-size)
	t.Bytes -= size
	t.deleted = true
}

// lendRemains adds to an account's loan what has been remembered since an earlier total. A deletion does not
// repay that, or a stream could borrow the same loan again and again, and leave some of it behind each time.
func (t *txn) lendRemains(a *account, before int64) {
	if a.Borrowed > 0 {
		a.Borrowed = max(0, a.Borrowed+t.Remembered-before)
	}
}

// remember counts against the capacity what recognises a stream and its retries. See remains.go for the quota.
func (t *txn) remember(size int64) {
	t.Bytes += size
	t.Remembered += size
}
