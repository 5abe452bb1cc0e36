package reporter

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"lanternpost/inbox"
)

// The notes and a source's tips are in different shards, so the inbox cannot make a deletion depend on a note.
// A deletion and a Take therefore each write a note first, and then read the other's. At least one of them gives way.

const (
	// claimLife is how long the claim of a program that has died keeps colleagues from taking its source.
	claimLife = 5 * time.Minute
	// claimRenewal leaves the rest of claimLife for slow calls and wrong clocks.
	claimRenewal = time.Minute
	// releasePatience is how long an interrupted deletion still tries to withdraw its claim.
	releasePatience = 5 * time.Second
)

var errTipsGone = fmt.Errorf("some of this source's tips have just been deleted, so look again%.0w", ErrOvertaken)

// Claim tells colleagues that a source is being deleted. It is not safe for concurrent use.
type Claim struct {
	thread *Thread
	made   time.Time
	notes  []Note
}

// Claim precedes a deletion. It fails with ErrChanged unless the notes about the source are still the Thread's. Call Release in the end.
func (t *Thread) Claim(ctx context.Context) (*Claim, error) {
	c := &Claim{thread: t}
	if err := c.Keep(ctx); err != nil {
		c.Release(ctx)
		return nil, err
	}
	return c, nil
}

// Keep precedes each further step of the deletion, and renews the claim if that is due.
func (c *Claim) Keep(ctx context.Context) error {
	t, now := c.thread, time.Now().Round(0) // by the wall clock, which runs on while a laptop sleeps
	if now.Sub(c.made).Abs() < claimRenewal {
		return nil
	}
	if err := c.post(ctx, now); err != nil {
		return err
	} else if err := t.desk.readNewNotes(ctx); err != nil {
		return err
	}
	isNews := func(note Note) bool {
		return !note.Deleting && !slices.ContainsFunc(t.notes, func(known Note) bool { return isSameNote(known, note) })
	}
	if slices.ContainsFunc(t.desk.Thread(t.stream).notes, isNews) {
		return ErrChanged
	}
	c.made = now
	return nil
}

// post needs no word on an overdue masthead, since its readers can open the tips, and learn only that those are going.
func (c *Claim) post(ctx context.Context, now time.Time) error {
	t := c.thread
	sharers, _ := t.sharers()
	sharers, err := t.desk.unrevoked(ctx, sharers)
	if len(sharers) == 0 || err != nil {
		return err
	} else if err := t.desk.checkMayDelete(ctx); err != nil {
		return err
	}
	note, err := t.postFor(ctx, rand.Text(), Said{About: t.stream, StreamProof: t.proof, Written: now.UTC().Truncate(time.Second), Deleting: true}, sharers)
	if err == nil {
		c.notes = append(c.notes, note)
	} else if errors.Is(err, inbox.ErrFull) || errors.Is(err, inbox.ErrQuota) { // no Take has room either, and only deleting makes any
		return nil
	}
	return err
}

// Release lets colleagues take what is left of the source.
func (c *Claim) Release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releasePatience)
	defer cancel()
	for _, note := range c.notes {
		_ = c.thread.remote.Proving(note.Proof).Withdraw(ctx, inbox.NotesStream, note.Ref) // or else it runs out
	}
}

// checkMayDelete asks to withdraw a note that cannot exist, since a token without that right could not withdraw its claim.
func (d *Desk) checkMayDelete(ctx context.Context) error {
	if d.mayDelete.Load() {
		return nil
	} else if err := d.Remote.Withdraw(ctx, inbox.NotesStream, inbox.Ref{Number: math.MaxInt64}); !errors.Is(err, inbox.ErrNotFound) {
		return err
	}
	d.mayDelete.Store(true)
	return nil
}

func (t *Thread) isColleaguesClaim(note Note) bool {
	return note.Deleting && note.Signer != t.desk.me && time.Since(note.Written).Abs() < claimLife
}

// checkUnclaimed fails while a colleague is deleting the source.
func (t *Thread) checkUnclaimed() error {
	for _, note := range t.standing().notes {
		if note.counts && t.isColleaguesClaim(note.Note) {
			return fmt.Errorf("%s has begun to delete this source, so look again%.0w", note.by, ErrOvertaken)
		}
	}
	return nil
}

// checkTipsStay fails if a tip that the Thread has opened is gone.
func (t *Thread) checkTipsStay(ctx context.Context) error {
	staying := 0
	for m, err := range Messages(ctx, t.remote, t.stream) {
		if err != nil && !isDamage(err) {
			return err
		} else if _, opened := t.proofs[m.Ref]; opened {
			staying++
		}
	}
	if staying < len(t.proofs) {
		return errTipsGone
	}
	return nil
}
