package circuittest

import (
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
)

// Only an exit's identity is backed up, and the consensus lists its old onion key until the next epoch.
func TestAnExitThatHasLostItsOnionKeyIsLeftLikeADeadOne(t *testing.T) {
	t.Parallel()
	specs, _ := failingExits(0, 0, nil)
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		address := n.Host(echoStream)
		first := dial(t, s, address)
		echo(t, first, 300, nil)
		n.Node(first.Path().Exit.ID).SetOnionKeys(crypt.NewSecret())
		began := time.Now()
		if err := dial(t, s, address).Established(t.Context()); err != nil || time.Since(began) > 3*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
