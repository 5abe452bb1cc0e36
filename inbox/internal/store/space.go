package store

import "lanternpost/internal/message"

// The last sixth of the space, up to maxShared, is a shared reserve. Whoever has filled
// the rest, every stream can still borrow enough of it to chat.
const (
	sharedPart = 6
	maxShared  = 4 << 30
	// The most that a stream may borrow, and one that began while space was short.
	earlyLoan = 64 << 10
	lateLoan  = 8 << 10
	// loanPart keeps a loan to a part of what is free, in a small store.
	loanPart = 16
)

// free returns the bytes that the store can still take.
func (t *txn) free() int64 { return max(0, min(t.room, t.limits.Capacity-t.Bytes)) }

func (t *txn) shared() int64 { return min((t.Bytes+t.free())/sharedPart, maxShared) }

func (t *txn) spaceIsShort() bool { return t.free() < 2*t.shared() }

// fits reports why a stream may not grow by size, or 0.
func (t *txn) fits(s *stream, size int64) message.Code {
	switch {
	case size > t.limits.Quota-s.Bytes:
		return message.ErrQuota
	case !t.hasRoom(size) || size > t.free():
		return message.ErrFull
	}
	return 0
}

// fitsFromSource is fits, but also guards the shared reserve.
func (t *txn) fitsFromSource(s *stream, size int64) message.Code {
	if refusal := t.fits(s, size); refusal != 0 {
		return refusal
	}
	left, shared := t.free()-size, t.shared()
	loan, floor := int64(earlyLoan), int64(0)
	if s.Late {
		loan, floor = lateLoan, shared/4
	}
	if left >= t.withoutLoan(s) || left >= floor && s.Borrowed+size <= min(loan, t.free()/loanPart) {
		return 0
	}
	t.hasRoom(size + shared) // so that deleted space is reclaimed soon, if the disk is the limit
	return message.ErrFull
}

// withoutLoan returns how much must stay free for a stream to write without borrowing.
// One that the service has answered may use half of the reserve.
func (t *txn) withoutLoan(s *stream) int64 {
	if s.established() {
		return t.shared() / 2
	}
	return t.shared()
}

func (t *txn) hasRoom(size int64) bool {
	t.short = t.short || size > t.room
	return size <= t.room
}

// charge counts size against the limits.
func (t *txn) charge(s *stream, size int64) {
	s.Bytes += size
	t.Bytes += size
	t.room -= size
}

// chargeSource is charge, for what fitsFromSource has allowed.
func (t *txn) chargeSource(s *stream, size int64) {
	t.charge(s, size)
	if t.free() >= t.withoutLoan(s) {
		s.Borrowed = 0
	} else {
		s.Borrowed += size
	}
}

// refund gives back what was charged for something that is now deleted.
func (t *txn) refund(s *stream, size int64) {
	s.Bytes -= size
	s.Borrowed = max(0, s.Borrowed-size)
	t.Bytes -= size
	t.deleted = true
}
