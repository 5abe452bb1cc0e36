package message

import (
	"cmp"
	"errors"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
)

// One exit can fake a wrong key, so a stream gives up only after this many such failures,
// through two exits, and only if it has never reached its inbox.
const wrongKeyTries = 3

// exiting is a connection that passes through an exit.
type exiting interface {
	// Exit names the exit, and says whether the network offers no other.
	Exit() (id keys.ID, only bool)
}

// hearsay is a failure that came through an exit which is not the network's only one.
type hearsay struct {
	error
	exit keys.ID
}

func (h hearsay) Unwrap() error { return h.error }

// attribute notes in a connection's failure whose word it may be.
func (c *connection) attribute(err error) error {
	if circuit, ok := c.raw.(exiting); ok && err != nil {
		if exit, only := circuit.Exit(); !only {
			return hearsay{err, exit}
		}
	}
	return err
}

// denials counts the failures that, unless an exit faked them, will never pass.
type denials struct {
	count     int
	firstExit keys.ID
}

// conclusive takes a failure, and reports whether such failures are now more than one exit's word.
func (d *denials) conclusive(err error) bool {
	if !errors.Is(err, ErrWrongInbox) && !errors.Is(err, reason.NotAllowed) {
		return false
	}
	d.count++
	told, doubtful := errors.AsType[hearsay](err)
	d.firstExit = cmp.Or(d.firstExit, told.exit)
	return d.count >= wrongKeyTries && (!doubtful || told.exit != d.firstExit)
}
