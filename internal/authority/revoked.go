package authority

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/base/config"
)

// A charter has no date, so one from an old disk reads as a wish to undo every change since. An authority therefore
// keeps the terms that were in force when its folder was last current, and votes for nothing that has left them unseen.

var errRevives = errors.New("it names members, witnesses or destinations that were removed while this authority was away; " +
	"restart it with the charter in force, and only then add any that should come back")

type knownTerms struct {
	sync.Mutex
	path         string
	terms, saved ledger.Terms
}

func (k *knownTerms) load(stateDir string) error {
	k.path = filepath.Join(stateDir, "known-terms.json")
	data, err := os.ReadFile(k.path)
	if err == nil {
		err = json.Unmarshal(data, &k.terms)
	}
	if k.saved = k.terms; err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w; remove that file alone, and start again", k.path, err)
	}
	return nil
}

// withoutRevoked returns the wanted terms as far as they bring back nothing that was known, and is no longer in force.
func withoutRevoked(wanted, known, inForce ledger.Terms) ledger.Terms {
	charter := wanted
	if slices.ContainsFunc(wanted.Members, removed(known.Members, inForce.Members)) {
		wanted.Members = inForce.Members
	}
	if slices.ContainsFunc(wanted.Witnesses, removed(known.Witnesses, inForce.Witnesses)) {
		wanted.Witnesses = inForce.Witnesses
	}
	wanted.Destinations = slices.DeleteFunc(slices.Clone(wanted.Destinations), removed(known.Destinations, inForce.Destinations))
	if !wanted.Equal(charter) { // it is out of date, so it says nothing against the destinations that came since
		for _, destination := range inForce.Destinations {
			if !slices.Contains(known.Destinations, destination) && !slices.Contains(wanted.Destinations, destination) {
				wanted.Destinations = append(wanted.Destinations, destination)
			}
		}
	}
	return wanted
}

func removed[T comparable](before, now []T) func(T) bool {
	changed := !slices.Equal(before, now)
	return func(item T) bool { return changed && slices.Contains(before, item) && !slices.Contains(now, item) }
}

// unrevokedTerms returns the charter's terms, without what has been revoked unseen.
func (a *authority) unrevokedTerms(state *ledger.State) ledger.Terms {
	if state.Step() == 0 {
		return a.charterTerms()
	}
	a.known.Lock()
	defer a.known.Unlock()
	return withoutRevoked(a.charterTerms(), a.known.terms, state.Terms)
}

// noteTerms takes the newest terms as known, if the charter undoes none of their changes, or this authority took part in them.
func (a *authority) noteTerms(before, now *ledger.State) {
	k, wanted := &a.known, a.charterTerms()
	k.Lock()
	defer k.Unlock()
	fits := func(s *ledger.State) bool {
		return s.Step() > 0 && withoutRevoked(wanted, k.terms, s.Terms).Equal(wanted)
	}
	if fits(now) || a.live.Load() && fits(before) {
		k.terms = now.Terms
	}
	if k.terms.Equal(k.saved) {
		return
	}
	data, _ := json.Marshal(k.terms)
	if config.WriteAtomic(k.path, data, 0o600) == nil { // the log reports a full disk, and the next step tries again
		k.saved = k.terms
	}
}
