package survey

import (
	"testing"
	"time"

	"lanternpost/internal/base/keys"
)

func withShortDrills(b *bench) *bench {
	b.config.ProbeLength = 150 * time.Millisecond
	return b.found()
}

// checkLateRelay has one relay lose a part of each drill, whatever it is asked for, as one that starts late does.
func checkLateRelay(t *testing.T, lost float64) {
	eachWay(t, 50, func(t *testing.T, b *bench) {
		late := withShortDrills(b).ids(7, 8)[0]
		b.tamper = scale(func(relay, peer keys.ID) float64 { return 1 - lost*count[float64](relay == late || peer == late) })
		if counts := b.run(150).counts(late); counts < 0.95-lost {
			t.Errorf("it loses %.2f of each drill, and counts %.2f of its line", lost, counts)
		}
	})
}

func TestWhatAShortDrillLosesDoesNotCompound(t *testing.T) {
	checkLateRelay(t, 0.25)
	checkLateRelay(t, 0.5)
}

func TestShortDrillsStillFindALineThatHasShrunk(t *testing.T) {
	for _, left := range []float64{0.5, 0.1} {
		eachWay(t, 50, func(t *testing.T, b *bench) {
			shrunk := withShortDrills(b).run(10).ids(19, 20)[0]
			*b.links[shrunk] *= left
			b.run(10).checkNear(50, 0.1)
		})
	}
}
