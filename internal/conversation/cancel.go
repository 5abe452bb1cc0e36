package conversation

import (
	"fmt"
)

// stoppedSize marks the copy of a letter whose cancelling the file has had no room for. Damage does not leave just so much.
const stoppedSize = 3

// Cancel takes a letter out of the outbox, and reports whether it was there.
func (f *File) Cancel(id string) (found bool, _ error) {
	cancel := func(c *Conversation) error {
		if r := c.queuedAs(id); r != nil {
			found = true
			c.cancel(*r)
		}
		return nil
	}
	err := f.unqueue(cancel)
	if err != nil && f.Reload() == nil && f.Stop(id) { // on a full disk, that may make room for the update
		found = true
		err = Stopped(f.unqueue(cancel))
	}
	if err != nil {
		return found, err
	}
	return found, f.Sweep()
}

func (c *Conversation) cancel(r queued) {
	c.cancels.take(letterPrint(r.ID), maxLetters)
	c.dropLetter(r.Letter)
	c.tries++
}

// Stop keeps a queued letter from leaving, and reports whether it could. It needs no lock and no room. A later Flush takes the letter out of the outbox.
func (f *File) Stop(id string) bool {
	r := f.queuedAs(id)
	return r != nil && f.storage.cut(f.copyOf(*r), stoppedSize) == nil
}

// Stopped adds to the failure of a cancelling that Stop has worked.
func Stopped(failure error) error {
	if failure == nil {
		return nil
	}
	return fmt.Errorf("no more of the letter will leave, but it stays listed in the outbox for now: %w", failure)
}

func (f *File) isStopped(r queued) bool {
	left, err := f.storage.open(f.copyOf(r))
	return err == nil && left.Size() == stoppedSize
}

// cancelStopped follows a failure to read a copy. It returns nil if that was of a letter which Stop has left.
func (f *File) cancelStopped(failure error) error {
	var stopped []queued
	for _, r := range f.outbox {
		if f.isStopped(r) {
			stopped = append(stopped, r)
		}
	}
	if stopped == nil {
		return failure
	}
	err := f.unqueue(func(c *Conversation) error {
		for _, r := range stopped {
			if c.hasRecord(r.ID) {
				c.cancel(r)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return f.Sweep()
}
