// Package sim runs the production drill planning, weighting and path selection
// over a flow model of a whole network, beside rival sources of weights.
package sim

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/directory/consensus"
	"lanternpost/lab/sim/spec"
)

// policy is a source of weights.
type policy interface {
	// publish returns this epoch's document, given the relays that ran in the last.
	publish(candidates []weights.Candidate) (*consensus.Document, error)
	// watch lets it see what it could of an epoch's traffic.
	watch(*traffic)
}

// Simulate runs every policy on every seed. The same spec gives the same result.
func Simulate(ctx context.Context, s spec.Spec) (Result, error) {
	result := Result{Version: 1, Runs: make([]Run, len(s.Seeds)*len(s.Policies))}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range result.Runs {
		group.Go(func() (err error) {
			result.Runs[i], err = run(ctx, s, s.Policies[i/len(s.Seeds)], s.Seeds[i%len(s.Seeds)])
			return err
		})
	}
	return result, group.Wait()
}

func run(ctx context.Context, s spec.Spec, name string, seed uint64) (Run, error) {
	w := newWorld(s, seed)
	if w.peakDemand == 0 {
		return Run{}, errors.New("the population has no entry or no exit")
	}
	var source policy
	switch name {
	case spec.Lanternpost:
		source = newAuthorities(w, seed, true)
	case spec.Unnamed:
		source = newAuthorities(w, seed, false)
	case spec.Upgraded:
		upgraded := newAuthorities(w, seed, true)
		source, upgraded.names = upgraded, false
	case spec.Spare:
		source = &spare{authorities: newAuthorities(w, seed, true)}
	case spec.Tor:
		source = newTorflow(w, seed)
	default:
		source = &oracle{allocator: newAllocator(w)}
	}
	users, judge, seen := newClients(w, seed), &oracle{allocator: newAllocator(w)}, newObserver(w)
	var doc *consensus.Document
	for range s.Epochs {
		if err := ctx.Err(); err != nil {
			return Run{}, err
		}
		candidates := w.candidates()
		w.advance()
		if !w.missed() {
			var err error
			if doc, err = source.publish(candidates); err != nil {
				return Run{}, fmt.Errorf("seed %d, epoch %d: %w", seed, w.epoch, err)
			}
		}
		circuits := users.renew(doc)
		t := newTraffic(w, circuits, users.entryShare)
		source.watch(t)
		seen.epoch(doc, judge.judge(doc), t)
		judge.watch(t)
	}
	seen.run.Moved, seen.run.Spared = users.moved, users.spared
	if a, ok := source.(*authorities); ok {
		seen.run.Founding = a.founding.Seconds()
	}
	return seen.summary(name, seed), nil
}
