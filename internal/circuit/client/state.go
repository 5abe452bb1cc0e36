package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/path"
)

// Version 1 had only Entries and MovedAt. Version 2 also had scores and untried draws, which
// are dropped, and no Detours. A user of either who has one entry draws its second at its next dial.
const stateVersion = 3

// savedState is a user's file. It names no exit, middle or destination.
type savedState struct {
	Version int          `json:"version"`
	Entries []savedGuard `json:"entries"`
	history
}

// history is what limits a user's draws.
type history struct {
	// NextEntry is drawn in advance, so that processes that share the file agree on it.
	NextEntry path.Seed `json:"next_entry,omitzero"`
	// MovedAt is when the user last left an entry for its weight.
	MovedAt time.Time   `json:"moved_at,omitzero"`
	Redraws path.Budget `json:"redraws,omitzero"`
	stalls
}

type savedGuard struct {
	ID    keys.ID   `json:"id"`
	Until time.Time `json:"until"` // zero once it is given up
	// MissedAt is the start of the first consensus that the user saw without it, while it is the first entry and unlisted.
	MissedAt time.Time `json:"missed_at,omitzero"`
	// FloorKbit says when the user spares it, and at what published capacity it leaves it. See path.DrawFloor.
	FloorKbit uint32 `json:"floor_kbit,omitempty"`
	// Borne says that the user spares it no more, since its second entry has stalled it.
	Borne bool `json:"borne,omitempty"`
	// Left says that the release that wrote version 2 left the entry for failing paths. It is remembered so as not to be drawn again.
	Left bool `json:"left,omitempty"`
	// Restricted says that the release that wrote version 2 kept it for networks that reach few entries. Stand-ins do that now.
	Restricted bool `json:"restricted,omitempty"`
}

// parseState reads a user's file, which is nil if there is none.
func parseState(text []byte) (state savedState, err error) {
	if config.Erased(text) {
		return state, nil
	}
	if err := json.Unmarshal(text, &state); err != nil {
		return state, err
	}
	if state.Version < 1 || state.Version > stateVersion {
		return state, fmt.Errorf("its format is version %d, and this program reads up to version %d", state.Version, stateVersion)
	}
	state.Entries = slices.DeleteFunc(state.Entries, func(g savedGuard) bool { return g.Restricted })
	return state, nil
}

func readState(file string) (savedState, error) {
	text, err := config.ReadFile(file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return savedState{}, err
	}
	return parseState(text)
}

// stateStart is how every release has begun a user's file.
var stateStart = regexp.MustCompile(`^\{"version":\d+,"entries":(null|\[\]|\[\{"id":"[0-9a-f]{64}")`)

// IsState reports whether a file's content is a user's state, of any version and even if its end is damaged.
func IsState(content []byte) bool { return stateStart.Match(content) }

// Expired reports whether a user's file holds nothing that still matters at now.
func Expired(stateFile string, now time.Time) bool {
	state, err := readState(stateFile)
	return err == nil && now.Sub(state.MovedAt) > guardLife &&
		!slices.ContainsFunc(state.Entries, func(g savedGuard) bool { return g.Until.After(now) })
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// merge returns theirs with the changes that led from base to ours.
func merge(base, ours, theirs savedState) savedState {
	merged := savedState{Version: stateVersion, history: history{
		NextEntry: cmp.Or(theirs.NextEntry, ours.NextEntry),
		MovedAt:   later(ours.MovedAt, theirs.MovedAt),
		Redraws:   theirs.Redraws, stalls: theirs.stalls,
	}}
	if ours.stalls != base.stalls {
		merged.stalls = ours.stalls
	}
	if theirs.NextEntry == base.NextEntry {
		merged.NextEntry = ours.NextEntry
	}
	if !ours.Redraws.FullAt.Equal(base.Redraws.FullAt) {
		merged.Redraws = ours.Redraws
		if !theirs.Redraws.FullAt.Equal(base.Redraws.FullAt) {
			merged.Redraws.FullAt = later(ours.Redraws.FullAt, theirs.Redraws.FullAt)
		}
	}
	merged.Entries = mergeLists(base.Entries, ours.Entries, theirs.Entries)
	for i := range merged.Entries {
		g := &merged.Entries[i]
		own, held := findEntry(ours.Entries, g.ID)
		if old, _ := findEntry(base.Entries, g.ID); held && !own.MissedAt.Equal(old.MissedAt) {
			g.MissedAt = own.MissedAt
		}
		g.FloorKbit, g.Borne = cmp.Or(g.FloorKbit, own.FloorKbit), g.Borne || own.Borne
	}
	return merged
}

// mergeLists returns theirs, less what ours has dropped from base, and then what it has added.
// A new first entry of ours stays first, unless theirs has one too.
func mergeLists(base, ours, theirs []savedGuard) (merged []savedGuard) {
	has := func(list []savedGuard, g savedGuard) bool {
		other, found := findEntry(list, g.ID)
		return found && other.Until.Equal(g.Until) // or else it has been drawn again
	}
	for _, g := range theirs {
		if has(ours, g) || !has(base, g) {
			merged = append(merged, g)
		}
	}
	for i, g := range ours {
		switch _, merges := findEntry(merged, g.ID); {
		case has(base, g) || merges:
		case i == 0 && len(merged) > 0 && has(base, merged[0]):
			merged = slices.Insert(merged, 0, g)
		default:
			merged = append(merged, g)
		}
	}
	return merged
}

func findEntry(entries []savedGuard, id keys.ID) (savedGuard, bool) {
	if i := slices.IndexFunc(entries, func(g savedGuard) bool { return g.ID == id }); i >= 0 {
		return entries[i], true
	}
	return savedGuard{}, false
}

// load runs before the user is shared.
func (u *User) load() (err error) {
	if u.stateFile != "" {
		u.stored, err = readState(u.stateFile)
		if err != nil {
			return err
		}
	}
	u.adopt(u.stored)
	if u.NextEntry == (path.Seed{}) {
		u.NextEntry = path.NewSeed(crypt.NewSecret())
	}
	u.stalls = u.afterRestart()
	return nil
}

func (u *User) snapshot() savedState {
	state := savedState{Version: stateVersion, history: u.history}
	for _, g := range u.guards {
		if !g.Until.IsZero() {
			state.Entries = append(state.Entries, g.savedGuard)
		}
	}
	return state
}

// adopt is the inverse of snapshot. It keeps the guards that state lacks, for their circuits.
func (u *User) adopt(state savedState) {
	u.history = state.history
	var guards []*guard
	for _, saved := range state.Entries {
		g := &guard{user: u}
		if i := slices.IndexFunc(u.guards, func(g *guard) bool { return g.ID == saved.ID }); i >= 0 {
			g, u.guards = u.guards[i], slices.Delete(slices.Clone(u.guards), i, i+1)
		}
		g.savedGuard, guards = saved, append(guards, g)
	}
	for _, g := range u.guards {
		g.Until, guards = time.Time{}, append(guards, g)
	}
	u.guards = guards
}

// awaitFirstSave has the user agree with other processes on its first entry. One of them may be suspended in mid-write.
func (u *User) awaitFirstSave(ctx context.Context) error {
	u.firstSave.Do(func() {
		u.firstSaved = make(chan struct{})
		u.client.locked(func() {
			if u.stateFile == "" || u.closed {
				close(u.firstSaved)
			} else {
				u.client.workers.Go(u.saveFirst)
			}
		})
	})
	select {
	case <-u.firstSaved:
		return nil
	default: // a dial that needs no wait must not depend on which case is chosen
	}
	select {
	case <-u.firstSaved:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (u *User) saveFirst() {
	defer close(u.firstSaved)
	if u.BeforeDraws != nil {
		u.BeforeDraws()
	}
	u.save()
}

// WaitForState is config.WaitForState, for the client's life.
func (c *Client) WaitForState() (_ context.Context, done func()) {
	return config.WaitForState(c.ctx, c.logger)
}

// mostSaves are under way at once. In a gateway the others wait, and their later changes share one write.
const mostSaves = 8

// saveSoon writes the state, if it has changed, in the background.
func (u *User) saveSoon() {
	if u.stateFile != "" && !u.saveDue {
		u.saveDue = true
		u.client.workers.Go(func() {
			u.client.saves <- struct{}{}
			defer func() { <-u.client.saves }()
			u.save()
		})
	}
}

// save merges the user's changes with those that other processes have made to its file.
func (u *User) save() {
	if u.stateFile == "" {
		return
	}
	u.saving.Lock()
	defer u.saving.Unlock()
	var ours, merged savedState
	u.client.locked(func() { ours, u.saveDue = u.snapshot(), false })
	if sameState(ours, u.stored) {
		return
	}
	wait, waited := u.client.WaitForState()
	defer waited()
	err := config.UpdateSecretUntil(wait, u.stateFile, func(old []byte) ([]byte, error) {
		waited()
		theirs, err := parseState(old)
		if err != nil {
			return nil, err
		}
		if config.Erased(old) { // the file is new, or was erased under this process
			u.stored = theirs
		}
		merged = merge(u.stored, ours, theirs)
		return json.Marshal(merged)
	})
	if err != nil {
		u.client.logger.Error("the choice of entry could not be saved", "error", err)
		return
	}
	u.stored = merged
	u.client.locked(func() { u.adopt(merge(ours, u.snapshot(), merged)) })
}

func sameState(a, b savedState) bool {
	return a.history == b.history && slices.Equal(a.Entries, b.Entries)
}
