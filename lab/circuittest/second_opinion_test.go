package circuittest

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
)

// The other two exits reach the destination.
func TestAnExitsFirewallDoesNotReadAsADeadDestination(t *testing.T) {
	t.Parallel()
	for after, fault := range map[time.Duration]error{0: os.NewSyscallError("connect", syscall.ECONNREFUSED), 10 * time.Second: os.ErrDeadlineExceeded} {
		specs, _ := failingExits(1, after, fault)
		Simulate(t, specs, func(t *testing.T, n *Network) {
			s, _ := n.newSession()
			echo(t, dial(t, s, n.Host(echoStream)), 300, nil)
		})
	}
}

func TestEachDialToADeadDestinationAsksTwoExitsAtMost(t *testing.T) {
	t.Parallel()
	specs, dials := failingExits(100, 0, syscall.ECONNREFUSED)
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		for range 5 {
			began := time.Now()
			err := dial(t, s, n.Host(echoStream)).Established(t.Context())
			if asked := dials.Swap(0); !errors.Is(err, reason.Unreachable) || asked > 2 || time.Since(began) > time.Second {
				t.Errorf("got %v after %v and %d tries", err, time.Since(began), asked)
			}
		}
	})
}

// The third exit would reach the destination, which no client can know.
func TestAFailedDialSaysHowManyExitsTriedAndNamesNoCause(t *testing.T) {
	t.Parallel()
	specs, dials := failingExits(2, 0, os.NewSyscallError("connect", syscall.ECONNREFUSED))
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		err := dial(t, s, n.Host(echoStream)).Established(t.Context())
		if want := "2 exits could not connect to the destination, and the fault may be theirs"; !errors.Is(err, reason.Unreachable) || err.Error() != want || dials.Load() != 2 {
			t.Errorf("after %d tries it gave: %v", dials.Load(), err)
		}
	})
}
