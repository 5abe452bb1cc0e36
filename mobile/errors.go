package mobile

import (
	"context"
	"errors"

	"lanternpost"
)

// What Cause returns. Package lanternpost says what to do about each.
const (
	CauseInboxFull       = "inbox_full"
	CauseQuota           = "quota"
	CauseForked          = "forked"
	CauseInboxLost       = "inbox_lost"
	CauseExpired         = "expired"
	CauseRemoved         = "removed"
	CauseDamaged         = "damaged"
	CauseBanned          = "banned"
	CauseTooLarge        = "too_large"
	CauseWrongInbox      = "wrong_inbox"
	CauseNotAllowed      = "not_allowed"
	CauseVersion         = "version"
	CauseWrongPassphrase = "wrong_passphrase"
	CauseOtherInbox      = "other_inbox"
	CauseOtherReporters  = "other_reporters"
	CauseNoReporter      = "no_reporter"
	CauseOverdue         = "overdue"
	CauseOutboxFull      = "outbox_full"
	CauseUnreadable      = "unreadable"
	CauseLetterCancelled = "letter_cancelled"
	CauseEarlierSend     = "earlier_send"
	CauseTimeout         = "timeout"
	CauseCancelled       = "cancelled"
	CauseClosed          = "closed"
	CauseOther           = "other"
)

// causes has the end of a Scope first, since that error also tells of the last attempt's.
var causes = []struct {
	err  error
	name string
}{
	{context.DeadlineExceeded, CauseTimeout},
	{context.Canceled, CauseCancelled},
	{lanternpost.ErrInboxFull, CauseInboxFull},
	{lanternpost.ErrQuota, CauseQuota},
	{lanternpost.ErrForked, CauseForked},
	{lanternpost.ErrInboxLost, CauseInboxLost},
	{lanternpost.ErrStreamExpired, CauseExpired},
	{lanternpost.ErrRemoved, CauseRemoved},
	{lanternpost.ErrDamaged, CauseDamaged},
	{lanternpost.ErrBanned, CauseBanned},
	{lanternpost.ErrTooLarge, CauseTooLarge},
	{lanternpost.ErrWrongInbox, CauseWrongInbox},
	{lanternpost.ErrNotAllowed, CauseNotAllowed},
	{lanternpost.ErrVersion, CauseVersion},
	{lanternpost.ErrInboxVersion, CauseVersion},
	{lanternpost.ErrWrongPassphrase, CauseWrongPassphrase},
	{lanternpost.ErrOtherInbox, CauseOtherInbox},
	{lanternpost.ErrOtherReporters, CauseOtherReporters},
	{lanternpost.ErrNoReporter, CauseNoReporter},
	{lanternpost.ErrOverdue, CauseOverdue},
	{lanternpost.ErrOutboxFull, CauseOutboxFull},
	{lanternpost.ErrUnreadable, CauseUnreadable},
	{lanternpost.ErrLetterCancelled, CauseLetterCancelled},
	{lanternpost.ErrEarlierSend, CauseEarlierSend},
	{lanternpost.ErrConversationBusy, CauseTimeout},
	{lanternpost.ErrConversationGone, CauseClosed},
	{lanternpost.ErrStreamClosed, CauseClosed},
	{lanternpost.ErrClosed, CauseClosed},
}

// Cause names the reason for an exception or an NSError that this package gave.
func Cause(err error) string {
	for _, cause := range causes {
		if errors.Is(err, cause.err) {
			return cause.name
		}
	}
	return CauseOther
}

// Refused reports whether the send that failed with err did not save its message,
// and never will. After any other failure the message may be saved or not.
func Refused(err error) bool { return errors.Is(err, lanternpost.ErrRefused) }

func describe(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
