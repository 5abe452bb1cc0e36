package directory

import (
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/directory/consensus"
)

const (
	// stemsFile holds stems, one after another. A damaged one only gets a name that nothing asks for.
	stemsFile = "stems"
	// stemsAtOnce bounds a request, so that a program that runs briefly still gets further.
	stemsAtOnce = 64
	// An entry may not have a stem yet, or be of an earlier release. So it is asked only a few times an epoch.
	stemRetries, firstStemRetry = 3, time.Second
	stemPatience                = 10 * time.Second
)

// stemStore has the stems that complete short prekeys.
type stemStore struct {
	mu   sync.Mutex
	held map[consensus.StemName]*consensus.Stem
	// prekeys are those of one document, until held changes.
	prekeys [][]byte
	of      consensus.Hash
}

// Prekeys returns those of the consensus in force, less the short ones whose stems have yet to arrive.
func (t *Tracker) Prekeys() [][]byte {
	doc, s := t.Current(), &t.stems
	if doc == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.prekeys == nil || s.of != doc.Hash() {
		s.prekeys, s.of = slices.Clip(doc.Prekeys), doc.Hash()
		for name, remainder := range doc.ShortPrekeys() {
			if stem := s.held[name]; stem != nil {
				s.prekeys = append(s.prekeys, stem.Complete(remainder))
			}
		}
	}
	return s.prekeys
}

// OfferStems has the tracker hold the stems of these prekeys, and of the others only those that its documents name.
func (t *Tracker) OfferStems(lasting [][]byte) {
	var stems []byte
	for _, prekey := range lasting {
		stems = append(stems, consensus.StemOf(prekey)[:]...)
	}
	t.stems.keepOnly(t.namedStems())
	t.stems.add(stems)
}

// namedStems lists those of the documents that are held, the current one's first.
func (t *Tracker) namedStems() (names []consensus.StemName) {
	v, seen := t.view.Load(), map[consensus.StemName]bool{}
	for _, held := range [...]*edition{v.current, v.next} {
		if held == nil {
			continue
		}
		for name := range held.Document.ShortPrekeys() {
			if !seen[name] {
				seen[name], names = true, append(names, name)
			}
		}
	}
	return names
}

func (s *stemStore) add(stems []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		s.held = map[consensus.StemName]*consensus.Stem{}
	}
	for ; len(stems) >= consensus.StemSize; stems = stems[consensus.StemSize:] {
		stem := new(consensus.Stem(stems))
		s.held[stem.Name()], s.prekeys = stem, nil
	}
}

func (s *stemStore) keepOnly(names []consensus.StemName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.held, func(name consensus.StemName, _ *consensus.Stem) bool { return !slices.Contains(names, name) })
}

// find returns those of the named stems that are held, and the names of the others.
func (s *stemStore) find(names []consensus.StemName) (found net.Buffers, missing []consensus.StemName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		if stem := s.held[name]; stem != nil {
			found = append(found, stem[:])
		} else {
			missing = append(missing, name)
		}
	}
	return found, missing
}

// followStems fetches the stems that each new document names, until ctx ends. What it asks for depends on no destination.
func (t *Tracker) followStems(ctx context.Context) {
	for retries, turn := 0, rand.IntN(1<<16); ctx.Err() == nil; turn++ {
		grown := t.view.Load().grown
		var again <-chan time.Time
		if !t.fetchStems(ctx, turn) && retries < stemRetries {
			again = time.After(firstStemRetry << (2 * retries))
		}
		select {
		case <-grown:
			retries = 0
		case <-again:
			retries++
		case <-ctx.Done():
		}
	}
}

// fetchStems asks a client's own entry, or else the authority whose turn it is. It reports whether none is missing.
func (t *Tracker) fetchStems(ctx context.Context, turn int) bool {
	named := t.namedStems()
	_, missing := t.stems.find(named)
	for names := range slices.Chunk(missing, stemsAtOnce) {
		if t.Overdue() { // a client may not draw its entry then
			break
		}
		var from source = entrySource{tracker: t}
		if authorities := t.Authorities(); t.cfg.Mirror == nil {
			from = authoritySource{t, authorities[turn%len(authorities)].Address}
		}
		var request stemRequest
		copy(request[:], names)
		stems, err := download(ctx, from, query{stems: &request, patience: stemPatience})
		if err != nil {
			t.cfg.Logger.Debug("no stems of prekeys", "error", err)
			break
		}
		t.stems.add(stems[:min(len(stems), len(names)*consensus.StemSize)])
		t.stems.keepOnly(named)
		t.saveStems(ctx, named)
	}
	_, missing = t.stems.find(named)
	return len(missing) == 0
}

func (t *Tracker) loadStems() {
	if t.cfg.StateDir != "" {
		stems, _ := os.ReadFile(filepath.Join(t.cfg.StateDir, stemsFile)) // what is missing is fetched
		t.stems.add(stems)
	}
}

func (t *Tracker) saveStems(ctx context.Context, named []consensus.StemName) {
	if t.cfg.StateDir == "" {
		return
	}
	stems, _ := t.stems.find(named)
	if err := config.UpdateLarge(ctx, filepath.Join(t.cfg.StateDir, stemsFile), 0o600, &stems, func(io.Reader) bool { return true }); err != nil && ctx.Err() == nil {
		t.cfg.Logger.Warn("cannot save the stems of prekeys", "error", err)
	}
}
