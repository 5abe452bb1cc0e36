package flow

import (
	"testing"
	"time"

	"lanternpost/internal/circuit/split"
)

func TestBulkAvoidsALegWhoseQueueIsFarLongerThanTheOthers(t *testing.T) {
	for queues, want := range map[[split.Legs]time.Duration]bool{
		{0, 0, 2 * time.Second, 0}: true, {time.Second, time.Second, 2 * time.Second, time.Second}: false,
	} {
		p := newPath()
		p.queues = queues
		p.from.Ping()
		p.run(2500 * ms)
		if route := p.from.route(p.now, true, false); route.Avoids(2) != want || route.Avoids(0) {
			t.Errorf("with queues of %v the route is %08b", queues, route)
		}
	}
}

func TestALongTailThatWasLostInAJamIsResentSoonAfterIt(t *testing.T) {
	p := newPath()
	p.from.legs.slowest, p.queues[1] = 10*time.Second, 30*ms
	p.unwritten, p.lose = 250, fresh
	p.run(35 * time.Second)
	within(t, "the cells that have arrived", p.arrived(), 250, 250)
	within(t, "the cells resent", sendings(p.sent).count(resent), 250, 260)
}

// The backlog is at the entry, before the legs part. A scout passes it on one leg, and says nothing against the others.
func TestAScoutTurnsBulkFromNoLeg(t *testing.T) {
	p := newPath()
	p.cellTime, p.unwritten = 5*ms, 100_000
	for range 150 {
		p.run(10 * ms)
		for slot := range split.Legs {
			if p.from.route(p.now, true, false).Avoids(slot) {
				t.Fatalf("at %v bulk avoids leg %d", p.now, slot)
			}
		}
	}
}
