package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/path"
)

// Version 1 had only Entries, without scores, and MovedAt.
const stateVersion = 2

// savedState is a user's file. It names no exit, middle or destination.
type savedState struct {
	Version int          `json:"version"`
	Entries []savedGuard `json:"entries"`
	history
	// Untried are draws that no exit has answered. Otherwise a program that gives up and
	// starts again would show a stalling entry a new path each time.
	Untried []path.Seed `json:"untried,omitempty"`
}

// history is what limits a user's draws.
type history struct {
	// NextEntry is drawn in advance, so that processes that share the file agree on it.
	NextEntry path.Seed `json:"next_entry,omitzero"`
	// MovedAt is when the user last left an entry for its weight, and LeftAt for its score.
	MovedAt time.Time   `json:"moved_at,omitzero"`
	LeftAt  time.Time   `json:"left_at,omitzero"`
	Redraws path.Budget `json:"redraws,omitzero"`
	// LastUsed is the entry that is likeliest to answer. It has no part in the choice.
	LastUsed keys.ID `json:"last_used,omitzero"`
}

type savedGuard struct {
	ID    keys.ID    `json:"id"`
	Until time.Time  `json:"until"` // zero once it is given up
	Score path.Score `json:"score"`
	// FloorKbit is the published capacity under which the user leaves it.
	FloorKbit uint32 `json:"floor_kbit,omitempty"`
	// Left says that the entry was left for its score. It is remembered so as not to be drawn again.
	Left bool `json:"left,omitempty"`
	// Restricted says that it was drawn from the entries that a restricted network reaches.
	Restricted bool `json:"restricted,omitempty"`
}

// parseState reads a user's file, which is nil if there is none.
func parseState(text []byte) (state savedState, err error) {
	if text == nil {
		return state, nil
	}
	if err := json.Unmarshal(text, &state); err != nil {
		return state, err
	}
	if state.Version < 1 || state.Version > stateVersion {
		return state, fmt.Errorf("its format is version %d, and this program reads up to version %d", state.Version, stateVersion)
	}
	return state, nil
}

func readState(file string) (savedState, error) {
	text, err := os.ReadFile(file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return savedState{}, err
	}
	return parseState(text)
}

// Expired reports whether a user's file holds nothing that still matters at now.
func Expired(stateFile string, now time.Time) bool {
	state, err := readState(stateFile)
	return err == nil && now.Sub(later(state.MovedAt, state.LeftAt)) > guardLife &&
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
		MovedAt:   later(ours.MovedAt, theirs.MovedAt), LeftAt: later(ours.LeftAt, theirs.LeftAt),
		Redraws: theirs.Redraws, LastUsed: theirs.LastUsed,
	}}
	if ours.LastUsed != base.LastUsed {
		merged.LastUsed = ours.LastUsed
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
	merged.Untried = mergeLists(base.Untried, ours.Untried, theirs.Untried, func(s path.Seed) path.Seed { return s })
	merged.Entries = mergeLists(base.Entries, ours.Entries, theirs.Entries, func(g savedGuard) keys.ID { return g.ID })
	for i := range merged.Entries {
		g := &merged.Entries[i]
		before, known := findEntry(base.Entries, g.ID)
		if !known {
			before.Score = path.FirstScore
		}
		own, held := findEntry(ours.Entries, g.ID)
		if _, shared := findEntry(theirs.Entries, g.ID); held && shared {
			g.Score.Add(own.Score - before.Score)
			g.Left, g.FloorKbit = g.Left || own.Left, cmp.Or(g.FloorKbit, own.FloorKbit)
		}
	}
	return merged
}

// mergeLists returns theirs, less what ours has dropped from base, and then what it has added.
func mergeLists[T any, K comparable](base, ours, theirs []T, key func(T) K) (merged []T) {
	has := func(list []T, item T) bool {
		return slices.ContainsFunc(list, func(other T) bool { return key(other) == key(item) })
	}
	for _, item := range theirs {
		if has(ours, item) || !has(base, item) {
			merged = append(merged, item)
		}
	}
	for _, item := range ours {
		if !has(base, item) && !has(theirs, item) {
			merged = append(merged, item)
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
	return nil
}

func (u *User) snapshot() savedState {
	state := savedState{Version: stateVersion, history: u.history}
	for _, g := range u.guards {
		if !g.Until.IsZero() {
			state.Entries = append(state.Entries, g.savedGuard)
		}
	}
	for _, t := range u.untried {
		state.Untried = append(state.Untried, t.Seed)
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

	held := u.untried
	u.untried = nil
	for _, seed := range state.Untried {
		t := &term{Term: path.NewTerm(seed)}
		if i := slices.IndexFunc(held, func(t *term) bool { return t.Seed == seed }); i >= 0 {
			t = held[i]
		}
		u.untried = append(u.untried, t)
	}
}

// saveSoon writes the state, if it has changed, in the background.
func (u *User) saveSoon() {
	if u.stateFile != "" && !u.saveDue {
		u.saveDue = true
		u.client.workers.Go(u.save)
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
	err := config.Update(u.stateFile, 0o600, func(old []byte) ([]byte, error) {
		theirs, err := parseState(old)
		if err != nil {
			return nil, err
		}
		if old == nil { // the file is new, or was erased under this process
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
	return a.history == b.history && slices.Equal(a.Entries, b.Entries) && slices.Equal(a.Untried, b.Untried)
}
