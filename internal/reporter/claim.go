package reporter

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"lanternpost/inbox"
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
	errNoRoom   = errors.New("the inbox has no room even to tell your colleagues of a deletion, so ask its operator for some, or try `lanternpost reporter delete --message`, which tells nobody")
	errStopped  = fmt.Errorf("a colleague may have taken this source since its deletion began, so the rest of it stays%.0w", ErrChanged)
)

// Claim tells colleagues that some sources are being deleted. It is safe for concurrent use.
type Claim struct {
	desk    *Desk
	streams []inbox.StreamID

	mu    sync.Mutex
	made  time.Time // by the wall clock, which runs on while a laptop sleeps
	notes []Note
}

// Claim begins a deletion, all of whose calls go through Step. Unless it fails, call Release in the end.
func (d *Desk) Claim(ctx context.Context, streams ...inbox.StreamID) (*Claim, error) {
	c := &Claim{desk: d, streams: streams}
	if _, err := c.keep(ctx); err != nil {
		return nil, err
	} else if err := d.readChangedNotes(ctx); err != nil {
		c.Release(ctx)
		return nil, err
	}
	return c, nil
}

// Step deletes a part of a source, unless a note about it has come since the Thread was made. It then fails with ErrChanged.
// The step's context has the claim's end for its deadline, so the inbox refuses the calls that a suspended program makes too late.
func (c *Claim) Step(ctx context.Context, t *Thread, step func(context.Context) error) error {
	end, err := c.keep(ctx)
	if err == nil && !t.claimed {
		err = t.checkNotes(ctx)
	}
	if errors.Is(err, ErrChanged) && t.begun {
		return errStopped
	} else if err != nil {
		return err
	}
	t.claimed, t.begun = true, true
	claimed, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	if err = step(claimed); err != nil && time.Now().After(end) {
		return errStopped
	}
	return err
}

// keep makes or renews the claim if that is due, and returns until when it surely holds. It fails with ErrChanged if it may have run out.
func (c *Claim) keep(ctx context.Context) (end time.Time, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now().Round(0)
	if age := now.Sub(c.made).Abs(); c.notes != nil && age > claimLife-claimRenewal {
		return end, ErrChanged
	} else if age >= claimRenewal {
		if err := c.post(ctx, now); errors.Is(err, inbox.ErrFull) || errors.Is(err, inbox.ErrQuota) {
			return end, fmt.Errorf("%w%.0w", errNoRoom, err)
		} else if err != nil {
			return end, err
		}
		c.made = now
	}
	return c.made.Add(claimLife - claimRenewal), nil
}

// post needs neither a checked invitation nor a word on an overdue masthead, since any token can see which streams go.
// It is needed even if the reporter knows of no colleague.
func (c *Claim) post(ctx context.Context, now time.Time) error {
	d := c.desk
	colleagues, err := d.present(ctx)
	if err != nil {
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
	}
	now := t.desk.Thread(t.stream)
	if slices.ContainsFunc(now.notes, isNews) || slices.ContainsFunc(now.unopened, func(note Note) bool {
		return t.isHiddenTurn(note) && !slices.ContainsFunc(t.unopened, func(known Note) bool { return isSameNote(known, note) })
	}) {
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

// checkUnclaimed fails while a colleague is deleting the source, or may be.
func (t *Thread) checkUnclaimed() error {
	isLive := func(claim Note) bool { return time.Since(claim.Written).Abs() < claimLife }
	for _, note := range t.standing().notes {
		if note.Deleting != nil && note.Signer != t.desk.me && isLive(note.Note) {
			return fmt.Errorf("%s has begun to delete this source, so look again%.0w", cmp.Or(note.by, "a colleague"), ErrOvertaken)
		}
	}
	if slices.ContainsFunc(t.unopened, isLive) {
		return fmt.Errorf("a colleague who has yet to check the invitation with your key is deleting some sources, so look again in a few minutes%.0w", ErrOvertaken)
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
