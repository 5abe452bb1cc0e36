package authority

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/authority/survey"
	"lanternpost/internal/directory/consensus"
)

// spoiltDrills has one relay answer its calls, but receive nothing, until the drills pause.
type spoiltDrills struct {
	*testNetwork
	last   time.Time
	mended atomic.Bool
}

func (p *spoiltDrills) Drill(_ context.Context, d *survey.Drill, start time.Time, _ time.Duration, _ *consensus.Document) []survey.Count {
	if !p.last.IsZero() && start.Sub(p.last) > recallAfter {
		p.mended.Store(true)
	}
	p.last = start
	counts := p.play(d)
	for i, call := range d.Calls {
		if call.Relay.ID == p.relays[5].identity.ID() && !p.mended.Load() {
			clear(counts[i].Kbit)
		}
	}
	return counts
}

func TestAFoundingGoesOnOnceACutIsMended(t *testing.T) {
	n := newNetwork(t, 1)
	n.members[0].prober = &spoiltDrills{testNetwork: n}
	n.start(n.members...)
	n.found()
	if line := n.seen[1].Lookup(n.relays[5].identity.ID()); line == nil || !n.relays[5].measuredAs(line) {
		t.Errorf("it is listed as %+v", line)
	}
}

// wholeDrills objects to a drill that leaves out a founder.
type wholeDrills struct{ *testNetwork }

func (p wholeDrills) Drill(_ context.Context, d *survey.Drill, _ time.Time, _ time.Duration, _ *consensus.Document) []survey.Count {
	if len(d.Calls) < testRelays {
		p.t.Errorf("a drill called %d of the %d founders", len(d.Calls), testRelays)
	}
	return d.FullCounts()
}

func TestNoFoundingDrillIsHeldWhileFoundersAreArriving(t *testing.T) {
	n := newNetwork(t, 1)
	n.members[0].prober = wholeDrills{n}
	n.start(n.members...)
	for _, r := range n.relays[:testRelays-1] {
		n.publish(r)
	}
	time.Sleep(2 * time.Second)
	n.publish(n.relays[testRelays-1])
	n.tracker = n.follow()
	if line := n.advance(1).Lookup(n.relays[0].identity.ID()); line == nil || !n.relays[0].measuredAs(line) {
		t.Errorf("the first founder is listed as %+v", line)
	}
}
