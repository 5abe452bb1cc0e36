package survey

import (
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

func TestServiceProbesBlameTheRightRelays(t *testing.T) {
	b := newBench(t).addHonest(60)
	doc := &consensus.Document{Epoch: 5}
	for i, c := range b.candidates {
		r := consensus.Relay{ID: c.ID, Side: consensus.Side(i % 3), Tier: uint8(i % 4), MiddleWeight: 100}
		if r.Side != consensus.MiddleOnly {
			r.EndWeight = 100
		}
		doc.Relays = append(doc.Relays, r)
	}
	broken := func(id keys.ID) bool { return id[0] < 6 }
	b.Update(b.candidates, doc)
	for now, end := time.Unix(0, 0), time.Unix(3600, 0); now.Before(end); {
		probe, ok, wake := b.NextService(now)
		if now = wake; !ok {
			continue
		}
		p := probe.Path
		if len(p.Legs) != 4 || probe.Leg >= 0 && p.Legs[probe.Leg].Middle.ID != probe.Target ||
			probe.Leg < 0 && p.Entry.ID != probe.Target && p.Exit.ID != probe.Target {
			t.Fatalf("the probe is not an ordinary path through its target: %+v", probe)
		}
		b.RecordService(probe, !broken(p.Entry.ID) && !broken(p.Exit.ID), !broken(probe.Target))
	}
	for _, r := range b.Reports() {
		if r.ServedEpoch != 5 || broken(r.ID) && r.Served != 0 || !broken(r.ID) && r.Served < 900 {
			t.Errorf("relay %d served %d in epoch %d", r.ID[0], r.Served, r.ServedEpoch)
		}
	}
}
