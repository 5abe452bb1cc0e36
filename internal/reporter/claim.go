package reporter

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/seal"
)

// The notes and a source's tips are in different shards, so the inbox cannot make a deletion depend on a note.
// A deletion and a Take therefore each write a note first, and then read the other's. At least one of them gives way.

const (
	// MostClaimed is how many sources should share a claim. A withdrawn note keeps its number, which every reading of the notes passes.
	MostClaimed = 256
	// claimLife is how long the claim of a program that has died keeps colleagues from taking its sources.
	claimLife = 5 * time.Minute
	// claimRenewal leaves the rest of claimLife for slow calls and wrong clocks.
	claimRenewal = time.Minute
	// releasePatience is how long an interrupted deletion still tries to withdraw its claim, or a Take to retract itself.
	releasePatience = 5 * time.Second
)

var (
	errTipsGone = fmt.Errorf("some of this source's tips have just been deleted, so look again%.0w", ErrOvertaken)
	errStopped  = fmt.Errorf("a colleague may have taken this source since its deletion began, so the rest of it stays%.0w", ErrChanged)
)

// Claim tells colleagues that some sources are being deleted. It is safe for concurrent use.
type Claim struct {
	desk    *Desk
	streams []inbox.StreamID

	mu    sync.Mutex
	made  time.Time // zero for as long as the notes have no room for it
	notes []Note
}

// Claim begins a deletion, all of whose calls go through Step. Call Release in the end.
func (d *Desk) Claim(ctx context.Context, streams ...inbox.StreamID) (*Claim, error) {
	c := &Claim{desk: d, streams: streams}
	return c, c.keep(ctx)
}

// IsMade reports whether colleagues can see the claim. Until they can, a step should be one call.
func (c *Claim) IsMade() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.made.IsZero()
}

// Step deletes a part of a source, unless a note about it has come since the Thread was made. It then fails with ErrChanged.
// Any step may make room for a Take. So until the claim is made, steps take turns, and each tries again and looks at the notes.
func (c *Claim) Step(ctx context.Context, t *Thread, step func() error) error {
	c.mu.Lock()
	err := c.keep(ctx)
	isMade := !c.made.IsZero()
	if isMade {
		c.mu.Unlock()
	} else {
		defer c.mu.Unlock()
	}
	if err == nil && !t.claimed {
		err = t.checkNotes(ctx)
	}
	if errors.Is(err, ErrChanged) && t.begun {
		return errStopped
	} else if err != nil {
		return err
	}
	t.claimed, t.begun = isMade, true
	return step()
}

// keep makes or renews the claim if that is due, and has room. It fails with ErrChanged if the claim may have run out.
func (c *Claim) keep(ctx context.Context) error {
	now := time.Now().Round(0) // by the wall clock, which runs on while a laptop sleeps
	if age := now.Sub(c.made).Abs(); age < claimRenewal {
		return nil
	} else if c.notes != nil && age > claimLife-claimRenewal {
		return ErrChanged
	} else if err := c.post(ctx, now); errors.Is(err, inbox.ErrFull) || errors.Is(err, inbox.ErrQuota) { // only deleting makes room
		return nil
	} else if err != nil {
		return err
	}
	c.made = now
	return nil
}

// post needs neither a checked invitation nor a word on an overdue masthead, since any token can see which streams go.
func (c *Claim) post(ctx context.Context, now time.Time) error {
	d := c.desk
	colleagues, err := d.present(ctx)
	if colleagues = without(colleagues, seal.Cards{d.key.Card()}); len(colleagues) == 0 || err != nil {
		return err
	} else if err := d.checkMayDelete(ctx); err != nil {
		return err
	}
	note, err := d.Thread(inbox.NotesStream).postFor(ctx, rand.Text(), Said{Written: now.UTC().Truncate(time.Second), Deleting: c.streams}, colleagues)
	if err == nil {
		c.notes = append(c.notes, note)
	}
	return err
}

// Release lets colleagues take what is left of the sources. It also withdraws the claims that have run out.
func (c *Claim) Release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releasePatience)
	defer cancel()
	c.desk.mu.Lock()
	known := c.desk.index.Notes
	c.desk.mu.Unlock()
	over := slices.DeleteFunc(slices.Clone(known), func(note Note) bool { return note.Deleting == nil || time.Since(note.Written) < claimLife })
	for _, note := range slices.Concat(c.notes, over) {
		_ = c.desk.Remote.Proving(note.Proof).Withdraw(ctx, inbox.NotesStream, note.Ref) // or else it runs out
	}
}

// checkNotes fails with ErrChanged if a note about the source has come since the Thread was made.
func (t *Thread) checkNotes(ctx context.Context) error {
	isNews := func(note Note) bool {
		return note.Deleting == nil && !slices.ContainsFunc(t.notes, func(known Note) bool { return isSameNote(known, note) })
	}
	if err := t.desk.readNewNotes(ctx); err != nil {
		return err
	} else if slices.ContainsFunc(t.desk.Thread(t.stream).notes, isNews) {
		return ErrChanged
	}
	return nil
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

// checkUnclaimed fails while a colleague is deleting the source.
func (t *Thread) checkUnclaimed() error {
	for _, note := range t.standing().notes {
		if note.counts && note.Deleting != nil && note.Signer != t.desk.me && time.Since(note.Written).Abs() < claimLife {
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
