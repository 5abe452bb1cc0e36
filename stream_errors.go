package lanternpost

import "lanternpost/internal/message"

// MaxMessageSize is the most bytes in one message or reply. Larger things go as
// attachments.
const MaxMessageSize = message.MaxSize

// A send has one of three outcomes: nil, which means saved, or an error that
// wraps one of these two together with its cause.
var (
	// ErrRefused means that this send did not save the message or the file, and never will.
	ErrRefused = message.ErrRefused
	// ErrUnknown means that the message may be saved or not. It is safe to send it again under its key.
	ErrUnknown = message.ErrUnknown
)

// Causes. One that an upload or a download returns is about that file, unless it is a [*Loss].
var (
	// ErrInboxFull means that the inbox is out of space. Send again later.
	ErrInboxFull error = message.ErrFull
	// ErrQuota means that the inbox holds as much of this stream as it will.
	// Send again once the service has deleted some of it.
	// Each message also leaves about 50 bytes that no deletion frees, so a stream that has had too many needs a successor.
	ErrQuota error = message.ErrQuota
	// ErrForked means that the inbox holds another message in this one's place, as when one of unknown outcome was saved after all.
	// Send it again. From an upload, it means that other content has its ResumeKey.
	ErrForked error = message.ErrForked
	// ErrInboxLost means that the inbox no longer has something that it
	// acknowledged, as after a restore from a backup. A [*Loss] says what.
	ErrInboxLost error = message.ErrLost
	// ErrStreamExpired means that the stream has not connected for a year. Open a new stream.
	ErrStreamExpired error = message.ErrExpired
	// ErrRemoved means that the inbox deleted an unfinished attachment, which can be sent
	// under a new ResumeKey, or a file that was to be downloaded.
	ErrRemoved error = message.ErrRemoved
	// ErrDamaged means that the inbox's disk has spoilt a file that was to be downloaded. Go on with
	// the others, and try it again much later, or ask the service for another copy. From [Stream.Receive] it means
	// the next reply, for which the later ones wait until the service posts it again or withdraws it.
	ErrDamaged error = message.ErrDamaged
	// ErrBanned means that the service refuses this stream.
	ErrBanned error = message.ErrBanned
	// ErrTooLarge means that a message is longer than MaxMessageSize.
	ErrTooLarge error = message.ErrTooLarge
	// ErrWrongInbox means that the destination does not hold the address's key. Exits can fake that, so it fails only
	// a stream that has never reached its inbox, and whose key the consensus does not list. That takes three tries
	// through at least two exits, if the network has two. Any other stream shows it in its Status, and tries on.
	ErrWrongInbox = message.ErrWrongInbox
	// ErrStreamClosed means that Close was called.
	ErrStreamClosed = message.ErrClosed
)
