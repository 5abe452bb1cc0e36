package message

import (
	"errors"
	"fmt"
)

// Code is the reason for a Refusal.
type Code uint8

// The codes. Only ErrBusy is worth an automatic retry.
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
)

var codeText = map[Code]string{
	ErrBusy:     "the inbox is busy",
	ErrFull:     "the inbox's disk is full",
	ErrQuota:    "this stream's quota at the inbox is full",
	ErrExpired:  "the stream has expired, or its expiry is too far ahead",
	ErrForked:   "the inbox holds a different message under this number",
	ErrLost:     "the inbox has lost messages that it acknowledged",
	ErrRemoved:  "the inbox removed the unfinished attachment",
	ErrTooLarge: "the message is larger than 4 MiB",
	ErrVersion:  "the inbox speaks another version of the protocol",
	ErrProtocol: "the message protocol was broken",
}

func (c Code) Error() string {
	if text, known := codeText[c]; known {
		return text
	}
	return fmt.Sprintf("the inbox refused with code %d", uint8(c))
}

// A send that is not saved ends with one of the first two, wrapped with its cause.
var (
	ErrRefused = errors.New("not saved")
	ErrUnknown = errors.New("not known to be saved")

	ErrClosed     = errors.New("the stream is closed")
	ErrWrongInbox = errors.New("the destination does not hold the inbox's key")
)

func refused(cause error) error { return fmt.Errorf("%w: %w", ErrRefused, cause) }
func unknown(cause error) error { return fmt.Errorf("%w: %w", ErrUnknown, cause) }
