package survey

import (
	"testing"
	"time"
)

func TestAFoundingOutlivesSpoiledDrills(t *testing.T) {
	b := newBench(0).addHonest(600)
	b.tamper = func(_ *Drill, counts []Count) {
		for _, count := range counts {
			for i := range count.ReceivedKbit {
				if len(b.starts) <= 1+maxSpoiled {
					count.ReceivedKbit[i] /= 10
				}
			}
		}
	}
	b.run(false, 2*time.Minute)
	b.checkNear(t, 600, 0.1)
}

func TestAFoundingMeasuresAgainTheRelaysThatItLacks(t *testing.T) {
	for name, fault := range map[string]func(*Count){
		"silent":     func(c *Count) { *c = Count{} },
		"overloaded": func(c *Count) { c.ReceivedKbit[0] = 1; clear(c.ReceivedKbit[1:]) },
	} {
		b := newBench(0).addHonest(600)
		b.config.FoundingRelays = 595
		b.tamper = func(_ *Drill, counts []Count) {
			for i := range 20 {
				if b.retries == 0 {
					fault(&counts[i])
				}
			}
		}
		b.run(false, 4*time.Minute)
		t.Run(name, func(t *testing.T) { b.checkNear(t, 600, 0.1) })
	}
}

func TestAFoundingThatCannotSucceedStopsDrilling(t *testing.T) {
	b := newBench(0).addHonest(600)
	b.config.FoundingRelays = 600
	b.tamper = func(_ *Drill, counts []Count) { counts[0] = Count{} }
	b.run(false, 10*time.Minute)
	drills := len(b.starts)
	b.run(false, 10*time.Minute)
	if len(b.starts) > drills {
		t.Errorf("%d drills, and then %d more", drills, len(b.starts)-drills)
	}
}
