package sourceside

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/message"
	"lanternpost/internal/message/encryption"
)

// Exits can fake a wrong key, so their word ends no stream that has reached its inbox, or whose inbox the
// consensus lists. Any other gives up after this many such failures, through two exits.
const wrongKeyTries = 3

// hearsay is a failure that came through an exit.
type hearsay struct {
	error
	exit keys.ID
	only bool // the network has no other exit
	// refuted says that the inbox is known to exist, from someone other than exits.
	refuted bool
}

func (h hearsay) Unwrap() error { return h.error }

// attribute notes in a connection's failure whose word it may be.
func (c *connection) attribute(err error) error {
	if c.circuit != (direct{}) {
		exit, only := c.circuit.Exit()
		return hearsay{err, exit, only, c.channel.knowsInbox() || c.place.listed()}
	}
	return err
}

// knowsInbox reports whether the inbox has ever answered the stream, or the stream of a transfer.
func (ch *channel) knowsInbox() bool {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	answered := ch.welcome != nil || ch.state.Saved.Number != 0 || ch.state.Had != message.Had{} || ch.state.Losses != 0 || ch.state.Download.Number != 0
	return answered || ch.parent != nil && ch.parent.knowsInbox()
}

// listsInbox reports whether a consensus has a prekey that an inbox has signed, with this key or a later one.
func listsInbox(prekeys [][]byte, inbox keys.ID, now time.Time) bool {
	return slices.ContainsFunc(append(encryption.PrekeysOf(prekeys, inbox), encryption.SuccessorsPrekeys(prekeys, inbox)...), func(p *encryption.Prekey) bool { return p.Valid(now) })
}

// denials counts the failures that, unless an exit faked them, will never pass.
type denials struct {
	count     int
	firstExit keys.ID
}

// conclusive takes a failure, and reports whether such failures are now more than one exit's word.
func (d *denials) conclusive(err error) bool {
	told, doubtful := errors.AsType[hearsay](err)
	if !errors.Is(err, encryption.ErrWrongInbox) && !errors.Is(err, reason.NotAllowed) || told.refuted {
		return false
	}
	d.count++
	d.firstExit = cmp.Or(d.firstExit, told.exit)
	return d.count >= wrongKeyTries && (!doubtful || told.only || told.exit != d.firstExit)
}
