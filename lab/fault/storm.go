// Package fault draws random faults, and inflicts faults on real processes and their disks.
// The testnet, the referee and the black-box check all use it.
package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/lab/scenario"
	"lanternpost/lab/traffic"
)

// Stop asks a program to end, and waits for that. Scenarios do not have it.
const Stop scenario.Action = "stop"

// Kind is a fault, and the action that ends it, if any.
type Kind struct{ Begin, End scenario.Action }

// LosesDisk reports whether the host comes back on an old or an empty disk.
func (k Kind) LosesDisk() bool { return k.End == scenario.Restore || k.End == scenario.Wipe }

// Episode is one fault of one host.
type Episode struct {
	Kind
	Host     int
	From, To time.Duration
}

// Storm describes random faults. Each ends within Length, and a host has one at a time.
type Storm struct {
	Count  int
	Length time.Duration
	Decks  [][]int // a victim is drawn from a random one of these lists of hosts
	Kinds  []Kind
	Lasts  func(*rand.Rand) time.Duration // at most half of Length counts
	Allow  func(Episode) bool
	// Authorities are the hosts of which at most f lose their disks within CatchUp.
	Authorities []int
}

// CatchUp is how long an authority that lost its disk counts as faulty afterwards.
const CatchUp = 20 * time.Second

// Draw passes each episode to add, in no order of time.
func (s Storm) Draw(rng *rand.Rand, add func(Episode)) error {
	busy := map[int][]Episode{}
	var catchingUp []Episode
	for drawn, tries := 0, 0; drawn < s.Count; tries++ {
		if len(s.Decks) == 0 || s.Length < time.Second || tries > 100*s.Count {
			return fmt.Errorf("there is room for only %d faults; add hosts or time", drawn)
		}
		deck := s.Decks[rng.IntN(len(s.Decks))]
		e := Episode{Host: deck[rng.IntN(len(deck))], Kind: s.Kinds[rng.IntN(len(s.Kinds))]}
		lasts := min(s.Lasts(rng), s.Length/2)
		from := time.Duration(rng.Int64N(int64(s.Length - lasts)))
		e.From, e.To = from.Truncate(time.Millisecond), (from + lasts).Truncate(time.Millisecond)
		if e.overlaps(busy[e.Host]) > 0 || !s.Allow(e) {
			continue
		}
		if e.LosesDisk() && slices.Contains(s.Authorities, e.Host) {
			after := Episode{From: e.To, To: e.To + CatchUp}
			if after.overlaps(catchingUp) >= consensus.Faulty(len(s.Authorities)) {
				continue
			}
			catchingUp = append(catchingUp, after)
		}
		busy[e.Host] = append(busy[e.Host], e)
		add(e)
		drawn++
	}
	return nil
}

func (e Episode) overlaps(others []Episode) (n int) {
	for _, other := range others {
		if other.From <= e.To && e.From <= other.To {
			n++
		}
	}
	return n
}

// Play passes each of some sorted faults to apply at its time, until ctx ends or apply fails.
func Play(ctx context.Context, faults []scenario.Fault, zero time.Time, apply func(scenario.Fault) error) error {
	for _, f := range faults {
		if !traffic.Sleep(ctx, time.Until(zero.Add(f.At))) {
			break
		}
		if err := apply(f); err != nil {
			return err
		}
	}
	return nil
}
