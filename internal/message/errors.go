package message

import (
	"errors"
	"fmt"
)

// Code is the reason for a Refusal.
type Code uint8

// The codes.
const (
	ErrBusy Code = iota + 1
	ErrFull
	ErrQuota
	ErrExpired
	ErrForked
	ErrLost
	ErrRemoved
	ErrTooLarge
	ErrVersion
	ErrProtocol
	ErrCrowded
	ErrWork
	ErrBanned
	ErrMoved
	ErrForgotten
	ErrRecall
	ErrStale
	ErrFenced
	ErrDamaged
	ErrStranger
	ErrMasthead // only answers a hello with tagReaders, whose source knows it

	// LastCode is the highest that this version knows.
	LastCode = ErrMasthead
	// firstTemporary starts the codes that later versions may add, and after which a source tries again.
	firstTemporary Code = 128
)

// Temporary reports whether a source tries again by itself after this refusal.
func (c Code) Temporary() bool {
	return c == ErrBusy || c == ErrCrowded || c == ErrWork || c == ErrMoved || c == ErrRecall || c == ErrStale || c == ErrFenced || c == ErrMasthead || c >= firstTemporary
}

var codes = map[Code]struct{ name, text string }{
	ErrBusy:      {"busy", "the inbox is busy"},
	ErrFull:      {"full", "the inbox's disk is full"},
	ErrQuota:     {"quota", "this stream's quota at the inbox is full"},
	ErrExpired:   {"expired", "the stream has expired"},
	ErrForked:    {"forked", "the inbox holds a different message under this number"},
	ErrLost:      {"lost", "the inbox has lost messages that it acknowledged"},
	ErrRemoved:   {"removed", "the inbox has removed the file"},
	ErrTooLarge:  {"too_large", "the message is larger than 4 MiB"},
	ErrVersion:   {"version", "the inbox speaks another version of the protocol"},
	ErrProtocol:  {"protocol", "the message protocol was broken"},
	ErrCrowded:   {"crowded", "all of the inbox's connections are taken"},
	ErrWork:      {"work", "the inbox has too many new streams, and asks for a proof of work"},
	ErrBanned:    {"banned", "the service refuses this stream"},
	ErrMoved:     {"moved", "the inbox has sent the stream to another of its processes"},
	ErrForgotten: {"forgotten", "the message's number is too far back for the inbox to tell whether it is a repeat"},
	ErrRecall:    {"recall", "the inbox lacks one of the source's marks, and asks what the source has had"},
	ErrStale:     {"stale", "the upload was begun so many files ago that it may be a late copy of one that is saved"},
	ErrFenced:    {"fenced", "the inbox has refused this before, and asks whether it is being sent anew"},
	ErrDamaged:   {"damaged", "the inbox's copy of the file is damaged"},
	ErrStranger:  {"stranger", "the inbox has never had this stream"},
	ErrMasthead:  {"masthead", "the inbox has a later list of reporters, which the source must check first"},
}

// Is lets ErrForgotten pass for ErrForked, since a source goes on from both in the same way.
func (c Code) Is(target error) bool { return c == ErrForgotten && target == error(ErrForked) }

// Name returns the code as one word, for a metric's label.
func (c Code) Name() string { return codes[c].name }

func (c Code) Error() string {
	if code, known := codes[c]; known {
		return code.text
	}
	return fmt.Sprintf("the inbox refused with code %d", uint8(c))
}

// A send that is not saved ends with one of the first two, wrapped with its cause.
var (
	ErrRefused = errors.New("not saved")
	ErrUnknown = errors.New("not known to be saved")

	ErrClosed     = errors.New("the stream is closed")
	ErrWrongInbox = errors.New("the destination does not hold the inbox's key")
	ErrUnchecked  = errors.New("the inbox no longer has the file, and the copy of it could not be checked")
)

// refusedError is ErrRefused with its cause.
type refusedError struct {
	cause  error
	fenced bool // the inbox has said that no other copy can arrive either
}

func (e refusedError) Error() string   { return fmt.Sprintf("%v: %v", ErrRefused, e.cause) }
func (e refusedError) Unwrap() []error { return []error{ErrRefused, e.cause} }

func refused(cause error) error { return refusedError{cause: cause} }
func unknown(cause error) error { return fmt.Errorf("%w: %w", ErrUnknown, cause) }
