package directory

import (
	"errors"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
)

func (w *world) offer(doc *consensus.Document) {
	signed := w.sign(doc, 3)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.published = append(w.published, signed)
	for _, s := range w.servers {
		if err := s.tracker.Offer(signed); err != nil {
			w.t.Fatal(err)
		}
	}
}

// skipping halts the authorities for hours after an epoch that lets them skip. It returns that epoch's child, with some numbers left out.
func (w *world) skipping() *consensus.Document {
	w.halted.Store(true)
	parent := document(w.newest().Document, end(w.newest().Document))
	parent.Features = consensus.SkippedEpochs
	w.offer(parent)
	time.Sleep(5 * epoch)
	doc := document(w.newest().Document, time.Now().Add(Lead(epoch)))
	doc.Epoch += 8
	return doc
}

func TestAnEpochWhoseNumberSkipsStartsLikeAnyOther(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		dir := t.TempDir()
		relay := w.ready(w.follow(dir, 0, nil))
		w.name(relay.ServeMirror)
		client := w.ready(w.follow("", 0, relay.ServeMirror))
		doc := w.skipping()
		old := w.inForce().Epoch
		w.offer(doc)
		w.halted.Store(false)

		time.Sleep(time.Until(doc.Start) - time.Minute)
		if v := relay.view.Load(); v.newestEpoch() != doc.Epoch || w.build(client, relay) != old || len(v.since(old)) != 1 {
			t.Fatalf("before its start the relay holds epoch %d, and hands on %d items", v.newestEpoch(), len(v.since(old)))
		}
		if restarted := w.follow(dir, 0, nil); restarted.Current().Epoch != old || restarted.view.Load().newestEpoch() != doc.Epoch {
			t.Error("a restart changes what the relay holds")
		} else {
			restarted.stop()
		}
		if items := relay.answer(w.ctx, old, 0, true)[1:]; len(items) > 0 {
			t.Error("a client is sent what an earlier release would refuse")
		}
		time.Sleep(time.Until(doc.Start) + time.Second)
		if _, ok := relay.Admit(old); !ok {
			t.Error("the old epoch has no grace")
		}
		time.Sleep(Grace(epoch))
		if named := w.build(client, relay); named != doc.Epoch {
			t.Errorf("after the grace a build names epoch %d", named)
		}
		w.inStep(2*epoch, relay, client)
	})
}

func TestTheGrowthLimitHoldsAcrossSkippedNumbers(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		doc := w.skipping()
		doc.Relays[50].MiddleWeight *= 2
		if err := w.servers[0].tracker.Offer(w.sign(doc, 3)); !errors.Is(err, consensus.ErrGrowth) {
			t.Errorf("a weight that doubles gave %v", err)
		}
	})
}
