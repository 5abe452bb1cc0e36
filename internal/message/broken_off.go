package message

import "errors"

// BrokenOff is the failure of a reporter's transfer at one of an inbox's places. The next call goes to another.
type BrokenOff struct {
	Cause  error
	Places int // how many the inbox has
}

func (b BrokenOff) Error() string { return b.Cause.Error() }
func (b BrokenOff) Unwrap() error { return b.Cause }

// AtEachPlace begins a transfer again when it has broken off, until each of the inbox's places has had a turn.
func AtEachPlace(transfer func() error) error {
	for tries := 1; ; tries++ {
		err := transfer()
		if broken, _ := errors.AsType[BrokenOff](err); tries >= broken.Places {
			return err
		}
	}
}
