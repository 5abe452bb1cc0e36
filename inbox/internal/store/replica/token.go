package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/proof"
)

// tokenFile is in memory, so no restore or power cut can leave an old one.
type tokenFile struct {
	file  *proof.File
	saved savedToken
	other raftlog.Token // the one that it found, if that was of another log
}

type savedToken struct {
	earlierToken
	Store     core.Identity
	Witnessed core.Decision
	// Displaced is of the log in whose place an old one has had the store held. If that log returns, the rest says nothing of it.
	// Should the old store have been resumed meanwhile, its count of syncs holds the other, as after a restore.
	Displaced raftlog.Token
}

// earlierToken is all that an earlier release has saved.
type earlierToken struct {
	ID      core.ID
	Since   uint64 // as in its raftlog.Seat
	Token   raftlog.Token
	Passes  [2]core.Passes
	Partner core.ID
	Reached raftlog.Position
	Decided core.Decision
}

var errLasting = errors.New("it is not on a tmpfs, so it could be restored together with an old disk")

// openToken finds the zero token unless the file has one of this seat, from this time on it, and of no other store. Without a folder it keeps nothing.
func openToken(dir string, group int, id core.ID, since uint64, store core.Identity, log raftlog.Token) (t tokenFile, err error) {
	if dir == "" {
		return t, nil
	} else if err := os.MkdirAll(dir, 0o700); err != nil {
		return t, err
	} else if err := checkVolatile(dir); err != nil {
		return t, fmt.Errorf("the folder for tokens, %s: %w", dir, err)
	}
	t.file, err = proof.Open(filepath.Join(dir, fmt.Sprint("replica-", group)))
	found := t.file.Load(&t.saved) || t.file.Load(&t.saved.earlierToken)
	if !found || t.saved.ID != id || t.saved.Since != since || t.saved.Store.Excludes(store) || isOf(t.saved.Displaced, log) {
		t.saved = savedToken{earlierToken: earlierToken{ID: id, Since: since}, Store: store}
	} else if !isOf(t.saved.Token, log) {
		t.other = t.saved.Token
	}
	return t, err
}

// isOf reports whether a log has every sync of a kept token.
func isOf(kept, log raftlog.Token) bool {
	return kept.Process != 0 && kept.Process == log.Process && kept.Syncs <= log.Syncs
}

func (t *tokenFile) save(change func(*savedToken)) error {
	change(&t.saved)
	return t.file.Save(&t.saved)
}
