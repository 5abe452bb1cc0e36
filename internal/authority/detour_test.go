package authority

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/authority/survey"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

// routes has a letter for each relay: it answers (a), answers only by a detour (d), is cut off altogether (c), or is dead (x).
type routes struct {
	Prober
	fates string
}

func (r routes) Hail(_ context.Context, entry, relay consensus.Relay) error {
	if r.fates[entry.ID[0]] != 'a' || r.fates[relay.ID[0]] != 'd' {
		return errors.New("silent")
	}
	return nil
}

func (r routes) Drill(_ context.Context, d *survey.Drill, _ time.Time, _ time.Duration, _ *consensus.Document) []survey.Count {
	counts := d.FullCounts()
	for i, call := range d.Calls {
		if r.fates[call.Relay.ID[0]] != 'a' {
			counts[i] = survey.Count{}
		}
	}
	return counts
}

// voteAfterACut returns which relays an authority votes for at their whole capacity (+), or at less (?), after six hours. The first few are witnesses.
func voteAfterACut(t *testing.T, fates string, witnesses int) string {
	const kbit = 10_000
	g, doc, state := newRegistry(time.Hour), &consensus.Document{Epoch: 1}, &ledger.State{}
	var members []survey.Member
	for i := range fates {
		held := &registered{reachable: true}
		held.ID[0], held.Bandwidth = byte(i), 1000*kbit
		g.relays[held.ID], doc.Relays = held, append(doc.Relays, consensus.Relay{ID: held.ID, CapacityKbit: kbit, Side: consensus.Entry})
		members = append(members, survey.Member{Candidate: held.Candidate(), Role: survey.Named})
		if i < witnesses {
			state.Terms.Witnesses = append(state.Terms.Witnesses, held.ID)
		}
	}
	a := &authority{registry: g, tracker: directory.Fixed(doc), logger: slog.New(slog.DiscardHandler)}
	a.agreed.set(agreed{State: state})
	s := newSurveyor(a, Hooks{Prober: routes{fates: fates}})
	drill := survey.Plan(members, [32]byte{})
	for i := cmp.Or(witnesses, len(fates)); i < len(fates); i++ {
		drill.Calls[i].Relay.Role = survey.Tested
	}
	s.with(func(plan *survey.Survey) { plan.RecordDrill(drill, drill.FullCounts()) })
	go s.takeDetours(t.Context())
	for second := 1; second <= 6*3600; second++ {
		time.Sleep(time.Second)
		synctest.Wait()
		due, _ := g.due(time.Now(), len(fates))
		for _, relay := range due {
			result := unanswered
			if fates[relay.ID[0]] == 'a' {
				result = answered
			} else if g.mayBeBeyondACut(relay.ID, doc, time.Now()) {
				result = failed
			}
			g.checked(relay, result, time.Now())
		}
		if second%3600 == 0 {
			if dead := strings.IndexByte(fates, 'x'); dead >= 0 && g.routesFailed.Load() && s.reading(keys.ID{byte(dead)}) > 0 {
				t.Errorf("%s: it still votes for a dead relay", fates)
			}
			s.recordDrill(drill, s.driller.Drill(t.Context(), drill, time.Now(), time.Second, doc))
		}
	}
	vote := ""
	for i := range fates {
		switch reading := s.reading(keys.ID{byte(i)}); {
		case reading == 0:
			vote += "-"
		case reading < kbit*99/100:
			vote += "?"
		default:
			vote += "+"
		}
	}
	return vote
}

func TestRelaysBeyondFailedRoutesKeepTheirPlaces(t *testing.T) {
	for name, test := range map[string]struct {
		fates, want string
		witnesses   int
	}{
		"one relay is heard":        {"addddddddd", "++++++++++", 0},
		"most are heard":            {"aaaaaaaddd", "++++++++++", 0},
		"some have died too":        {"aadxdaaddx", "+++-+++++-", 5},
		"one blocks the authority":  {"aaad", "++++", 0},
		"cheats hide from drills":   {"aaaaaddddd", "+++++?????", 5},
		"as witnesses die":          {"aaaxxddddd", "+++--?????", 5},
		"few witnesses are cut off": {"aaaaaaaaaadd", "++++++++++++", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := voteAfterACut(t, test.fates, test.witnesses); got != test.want {
				t.Errorf("%s: it votes %s, want %s", name, got, test.want)
			}
		})
	}
}
