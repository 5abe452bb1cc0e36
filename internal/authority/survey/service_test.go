package survey

import (
	"testing"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

func TestServiceProbesBlameTheRightRelays(t *testing.T) {
	b := newBench(t).addHonest(60)
	doc := &consensus.Document{Epoch: 5}
	for i, c := range b.candidates {
		r := consensus.Relay{ID: c.ID, Addr: c.Addr, Side: []consensus.Side{consensus.Entry, consensus.Exit, consensus.MiddleOnly}[i%3], Tier: uint8(i % 4), MiddleWeight: 100}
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

func TestARelayWhoseLineIsOutOfDateIsExcusedNowAndThen(t *testing.T) {
	b := newBench(t).addHonest(3)
	restored := b.candidates[1]
	restored.OnionKey = [32]byte{1}
	// judged fails a round of probes, and reports whether the vote holds that against the relay.
	judged := func(epoch uint64, listedKey [32]byte) bool {
		line := restored.Line(false)
		line.OnionKey = listedKey
		b.Update([]weights.Candidate{restored}, &consensus.Document{Epoch: epoch, Relays: []consensus.Relay{line}})
		for range leastOutcomes {
			b.RecordService(ServiceProbe{Leg: -1, subject: b.subject(restored.ID), at: time.Unix(3600*int64(epoch), 0), epoch: epoch}, false, false)
		}
		return b.Reports()[0].ServedEpoch > 0
	}
	var lost [32]byte
	if !judged(4, restored.OnionKey) {
		t.Error("a relay whose line is current is excused")
	}
	for epoch := uint64(5); epoch < 5+2*excuseEvery; epoch++ {
		if want := (epoch-5)%excuseEvery >= excusedEpochs; judged(epoch, lost) != want {
			t.Errorf("in epoch %d it is judged: %v", epoch, !want)
		}
	}
}
