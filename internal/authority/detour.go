package authority

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// A relay that is silent may be dead, or this authority's routes may have failed. A detour, through an entry that
// still answers, tells them apart. A relay that answers so stays listed. But any relay can hide from the authorities, and a cheat could
// prove one line under many identities in turn. So only witnesses are excused from drills, or can show that the routes are at fault.

const (
	// A silent relay is hailed this often in an absence, each time through another random entry.
	hailsPerAbsence = 8
	// mostHails are under way at once.
	mostHails = 128
	// An answer by a detour counts for this many absences, in which some hails may fail.
	detourAbsences = 2
	// The routes have failed if at least leastDetoured witnesses, with one detouredPart of the witnesses' capacity, answer only by a detour.
	leastDetoured, detouredPart = 2, 5
)

// Hailer is a Prober that can ask for a relay through another.
type Hailer interface {
	// Hail returns nil only if the relay has answered under its own key, and would take a circuit.
	Hail(ctx context.Context, entry, relay consensus.Relay) error
}

// takeDetours keeps the registry's view current of which silent relays answer through others.
func (s *surveyor) takeDetours(ctx context.Context) {
	hailer, able := s.prober.(Hailer)
	var hailing errgroup.Group
	hailing.SetLimit(mostHails)
	for able && pause(ctx, s.registry.hailEvery(), nil) {
		doc := s.tracker.Current()
		if doc == nil {
			continue
		}
		entries, silent := s.registry.judgeRoutes(doc, s.agreed.value().Terms.Witnesses, time.Now())
		if s.registry.routesFailed.Load() {
			s.warnOfRoutes.Do(func() {
				s.logger.Warn("many witnesses answer only through other relays, so nothing is being measured; check this machine's routes")
			})
		}
		for i := 0; i < len(silent) && len(entries) > 0; i++ {
			hailing.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
				defer cancel()
				if hailer.Hail(ctx, entries[rand.N(len(entries))], silent[i]) == nil {
					s.registry.hailed(silent[i].ID, time.Now())
				}
				return nil
			})
		}
	}
	_ = hailing.Wait()
}

func (g *registry) hailEvery() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.absence / hailsPerAbsence
}

func (g *registry) hailed(id keys.ID, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if held := g.relays[id]; held != nil {
		held.hailedAt = now
	}
}

// detoured reports whether a relay answers only by a detour. It needs mu.
func (g *registry) detoured(held *registered, now time.Time) bool {
	return !held.failingSince.IsZero() && held.hailedAt.After(held.failingSince) && now.Sub(held.hailedAt) < detourAbsences*g.absence
}

func (g *registry) onlyByDetour(id keys.ID, now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.relays[id] != nil && g.detoured(g.relays[id], now)
}

func (g *registry) noteDetours(reports []weights.Report, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := range reports {
		held := g.relays[reports[i].ID]
		reports[i].Detoured = held != nil && g.detoured(held, now)
	}
}

// trusted reports whether a relay is a witness. A network that names none trusts all its hosts.
func trusted(witnesses []keys.ID, id keys.ID) bool {
	return len(witnesses) == 0 || slices.Contains(witnesses, id)
}

// judgeRoutes sets routesFailed, and returns the listed entries that answer, and the relays to hail through them.
func (g *registry) judgeRoutes(doc *consensus.Document, witnesses []keys.ID, now time.Time) (entries, silent []consensus.Relay) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var detoured, detouredKbit, allKbit uint64
	for _, line := range doc.Relays {
		if held := g.relays[line.ID]; held != nil && trusted(witnesses, line.ID) {
			one := uint64(count(g.detoured(held, now)))
			detoured, detouredKbit, allKbit = detoured+one, detouredKbit+one*uint64(line.CapacityKbit), allKbit+uint64(line.CapacityKbit)
		}
	}
	g.routesFailed.Store(detoured >= leastDetoured && detouredPart*detouredKbit >= allKbit)
	for _, line := range doc.Relays {
		switch held := g.relays[line.ID]; {
		case held == nil || held.Leaving:
		case held.failingSince.IsZero():
			if held.answered && line.Side == consensus.Entry {
				entries = append(entries, line)
			}
			if detoured > 0 && now.Sub(held.answeredAt) > g.absence/hailsPerAbsence && !g.routesFailed.Load() && trusted(witnesses, line.ID) {
				held.checkAt = now // it may be beyond the same cut, and its turn may come only after the first has been given up
				g.nudge()
			}
		default:
			silent = append(silent, line)
			if !held.reachable && g.detoured(held, now) {
				held.reachable = true
				g.changes.set(struct{}{})
			}
		}
	}
	return entries, silent
}
