package authority

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/fetch"
)

// warnEvery spaces out the warnings about one step.
const warnEvery = 30 * time.Second

var errUndecided = errors.New("the ballots are in, but no quorum has answered on the peer addresses")

// ownBallot is this authority's newest, which the others fetch.
type ownBallot struct {
	step   uint64
	signed []byte
}

// stall is why a round of a step ended without agreement.
type stall struct {
	step  uint64
	cause error
}

// agree takes part in each step of the ledger.
func (a *authority) agree(ctx context.Context) {
	for pause(ctx, warnEvery, a.log.CaughtUp()) && !closed(a.log.CaughtUp()) {
		a.logger.Warn("not voting until a quorum of the authorities answers and this one has caught up", "cause", a.log.Trouble())
	}
	a.live.Store(true)
	for ctx.Err() == nil {
		state, changed := a.agreed.watch()
		step, cancel := context.WithCancel(ctx)
		go func() {
			select {
			case <-changed:
			case <-step.Done():
			}
			cancel()
		}()
		a.takeStep(step, state)
		<-step.Done()
	}
}

// takeStep offers bundles until one is agreed, which ends ctx. Each round has fresh
// ballots, so that a step that ends late does not use old times or measurements.
func (a *authority) takeStep(ctx context.Context, state agreed) {
	round := time.Second + 2*a.charter.timeout()
	if parent := state.Latest(); parent != nil {
		round = min(max(round, directory.Lead(parent.Length)/2), time.Minute)
	}
	if state.Signing() {
		a.log.Attend(ctx)
	} else if !a.waitToVote(ctx, state) || !a.outwaitForgottenEpochs(ctx, state) {
		return
	}
	for warned := time.Now(); ctx.Err() == nil; {
		// It follows the log until the members take it in, or it has caught up.
		if !state.IsMember(a.identity.ID()) || !a.upToDate() {
			pause(ctx, round, nil)
			continue
		}
		own := a.cast(state)
		a.ballot.set(ownBallot{state.Step(), own})
		err := a.gather(ctx, state.State, own, round)
		if ctx.Err() == nil {
			a.stalled.set(stall{state.Step(), err})
		}
		if ctx.Err() == nil && time.Since(warned) > warnEvery {
			warned = time.Now()
			a.logger.Warn("the next consensus is not agreed yet", "signing", state.Signing(), "cause", err)
		}
	}
}

// earliestStart is a full epoch after the newest document started or, if that was later, was published.
func (a *authority) earliestStart(s agreed) time.Time {
	start := s.Latest().Start
	if !s.signedAt.IsZero() {
		start = later(start, a.log.Now().Add(-time.Since(s.signedAt)))
	}
	return start.Add(s.Latest().Length)
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func (a *authority) waitToVote(ctx context.Context, state agreed) bool {
	if parent := state.Latest(); parent != nil {
		waitUntil := func(ahead time.Duration) bool {
			for {
				left := a.until(a.earliestStart(state).Add(-ahead))
				if left <= 0 || !pause(ctx, left, nil) {
					return ctx.Err() == nil
				}
			}
		}
		lead := directory.Lead(parent.Length)
		if waitUntil(lead + a.charter.timeout()) { // which leaves time to connect
			a.log.Attend(ctx)
			a.registry.retryAgreed(state.Relays, time.Now())
		}
		return waitUntil(lead)
	}
	a.log.Attend(ctx)
	for logged := time.Now(); ; {
		_, probed := a.surveyor.probed.watch()
		reports := a.surveyor.reports()
		measured := countMeasured(reports)
		if measured >= max(1, a.quota()) {
			return true
		}
		if time.Since(logged) > warnEvery {
			logged = time.Now()
			a.logger.Info("waiting for the founding relays", "reachable", len(reports), "measured", measured, "wanted", a.quota())
		}
		if !pause(ctx, time.Second, probed) {
			return false
		}
	}
}

func (a *authority) quota() int {
	if time.Since(a.started) > a.charter.foundingLimit() {
		return 0
	}
	return a.charter.FoundingRelays
}

func (a *authority) cast(state agreed) []byte {
	if state.Signing() {
		return state.Sign(a.identity)
	}
	terms, withheld := a.wantedTerms(state.State)
	if withheld != nil {
		a.warnOfCharter.Do(func() { a.logger.Warn("the changed charter waits", "cause", withheld) })
	}
	vote := ledger.Vote{Start: a.log.Now(), Terms: terms, Quota: uint32(a.quota()), Reports: a.surveyor.reports()}
	vote.Authorities, vote.Abilities = a.wantedAddresses(state.State), ledger.OwnAbilities()
	offered := a.prekeys.value()
	vote.Prekeys, vote.Published = offered.prekeys, vote.Published+offered.additions
	vote.Descriptors, vote.DeadAddr6 = a.registry.newerThan(state.Relays), a.registry.deadAddr6()
	if parent := state.Latest(); parent != nil {
		vote.Start = later(a.earliestStart(state), vote.Start.Add(directory.Lead(parent.Length)/2))
	}
	return state.Vote(a.identity, vote)
}

// gather fetches the others' ballots for the length of a round. It proposes them
// once it has all, or has had a quorum for a while. It returns what stood in the way.
func (a *authority) gather(ctx context.Context, state *ledger.State, own []byte, round time.Duration) error {
	type fetched struct {
		author keys.ID
		signed []byte
	}
	fetching, cancel := context.WithCancel(ctx)
	defer cancel()
	arrivals := make(chan fetched, len(state.Members()))
	arrivals <- fetched{a.identity.ID(), own}
	expected, failures := 1, new(sync.Map)
	for _, id := range state.Members() {
		if member := a.locate(id); id != a.identity.ID() {
			expected++
			go func() {
				if signed := a.fetchBallot(fetching, state, member, failures); signed != nil {
					arrivals <- fetched{member.Key, signed}
				}
			}()
		}
	}

	wait := a.charter.timeout()
	if state.Signing() {
		wait /= 2
	}
	ballots, outcome := map[keys.ID][]byte{}, error(nil)
	var propose <-chan time.Time
	// Ballots on a slow link get several rounds' time, since a new round starts them again.
	over := time.After(4 * round)
	for {
		select {
		case got := <-arrivals:
			ballots[got.author] = got.signed
			failures.Delete(got.author)
			if len(ballots) >= state.Quorum() && len(ballots) == expected {
				propose = time.After(0)
			} else if len(ballots) >= state.Quorum() && propose == nil {
				propose = time.After(wait)
			}
		case <-propose:
			propose, over = nil, time.After(round)
			outcome = cmp.Or(a.log.Propose(ledger.Bundle(slices.Collect(maps.Values(ballots)))), errUndecided)
		case <-over:
			if len(ballots) < state.Quorum() {
				outcome = fmt.Errorf("%d ballots of the %d needed%s", len(ballots), state.Quorum(), a.describeFailures(state, failures))
			}
			return outcome
		case <-ctx.Done():
			return nil
		}
	}
}

// describeFailures says why each member's ballot is missing.
func (a *authority) describeFailures(state *ledger.State, failures *sync.Map) (text string) {
	for _, id := range state.Members() {
		if cause, failed := failures.Load(id); failed {
			text += fmt.Sprintf("; %s: %v", cmp.Or(a.locate(id).Address, id.String()), cause)
		}
	}
	return text
}

// fetchBallot returns nil only when ctx ends. Until then it keeps the last failure under the member's key.
func (a *authority) fetchBallot(ctx context.Context, state *ledger.State, from Member, failures *sync.Map) []byte {
	failures.Store(from.Key, "no answer")
	for {
		signed, err := fetch.Get(ctx, a.client, from.Address, fmt.Sprint("/v1/ballot/", state.Step()), ledger.MaxBallotBytes)
		if err == nil {
			var author keys.ID
			author, err = state.Check(signed)
			if err == nil && author == from.Key {
				return signed
			}
			failures.Store(from.Key, cmp.Or(err, errors.New("the ballot is another member's")))
		} else if errors.As(err, new(*fetch.Refusal)) {
			failures.Store(from.Key, "it answers, but has cast no ballot")
		}
		if !pause(ctx, a.charter.timeout()/2, nil) {
			return nil
		}
	}
}
