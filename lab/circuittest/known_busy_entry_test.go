//go:build knownbugs

package circuittest

import (
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/udp"
)

// An entry that has said that it is short of CPU is given longer to answer.
func TestKnownBugABusyEntrysDeathIsFoundLate(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(400, 1))
	specs = append(specs, specs[0])
	for i := range specs {
		if specs[i].Side == consensus.Entry {
			specs[i].Wrap = func(s udp.Socket) udp.Socket { return slowProcessor{s} }
		}
	}
	Simulate(t, specs, func(t *testing.T, n *Network) {
		light := n.dialHosted(t)
		n.uploadFor(t, 20, 6*time.Second)
		lightTrips(t, light, 5*time.Second)
		n.Node(light.Path().Entry.ID).Cut()
		began := time.Now()
		if echo(t, light, 300, nil); time.Since(began) > 3*time.Second {
			t.Errorf("the death cost %v", time.Since(began))
		}
	})
}
