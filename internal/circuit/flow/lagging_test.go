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
