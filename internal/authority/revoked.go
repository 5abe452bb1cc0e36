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
// keeps what it has known to be in force, and votes for nothing of that which has been removed unseen.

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
	if slices.ContainsFunc(wanted.Members, removed(known.Members, inForce.Members)) {
		wanted.Members = inForce.Members
	}
	if slices.ContainsFunc(wanted.Witnesses, removed(known.Witnesses, inForce.Witnesses)) {
		wanted.Witnesses = inForce.Witnesses
	}
	wanted.Destinations = slices.DeleteFunc(slices.Clone(wanted.Destinations), removed(known.Destinations, inForce.Destinations))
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

// withMissed returns what is in force, and those of the wanted items whose removal was missed.
func withMissed[T comparable](inForce, wanted []T, missed func(T) bool) []T {
	return slices.Concat(inForce, slices.DeleteFunc(slices.Clone(wanted), func(item T) bool { return !missed(item) || slices.Contains(inForce, item) }))
}

// noteTerms takes the newest terms as known. What has left them unseen stays known for as long as the charter names it.
func (a *authority) noteTerms(before, now *ledger.State) {
	if now.Step() == 0 {
		return
	}
	k, wanted := &a.known, a.charterTerms()
	k.Lock()
	defer k.Unlock()
	seen := now.Terms
	if a.live.Load() && before.Step() > 0 { // it took part in this change, so its operator may dissent
		seen = before.Terms
	}
	k.terms = ledger.Terms{
		Members:      withMissed(now.Terms.Members, wanted.Members, removed(k.terms.Members, seen.Members)),
		Witnesses:    withMissed(now.Terms.Witnesses, wanted.Witnesses, removed(k.terms.Witnesses, seen.Witnesses)),
		Destinations: withMissed(now.Terms.Destinations, wanted.Destinations, removed(k.terms.Destinations, seen.Destinations)),
	}
	if k.terms.Equal(k.saved) {
		return
	}
	data, _ := json.Marshal(k.terms)
	if config.WriteAtomic(k.path, data, 0o600) == nil { // the log reports a full disk, and the next step tries again
		k.saved = k.terms
	}
}
