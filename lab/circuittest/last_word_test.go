package circuittest

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/lab/netem"
)

func TestAResetDuringAnOutageIsNotBlamedOnTheExit(t *testing.T) {
	t.Parallel()
	resetDuring(t, 3*time.Second, 10*time.Second)
}

func TestAResetDuringALongOutageStillReadsAsAReset(t *testing.T) {
	t.Parallel()
	resetDuring(t, 40*time.Second, time.Minute, 4*time.Minute)
}

func resetDuring(t *testing.T, outages ...time.Duration) {
	for _, outage := range outages {
		for _, bothWays := range []bool{false, true} {
			Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
				s, line := n.newSession()
				conn := dial(t, s, n.Host(func(conn net.Conn) {
					time.Sleep(6 * time.Second)
					_ = conn.(interface{ SetLinger(int) error }).SetLinger(0)
				}))
				time.Sleep(5 * time.Second)
				line.Set(netem.Settings{Mbit: 100, CutIn: true, CutOut: bothWays})
				time.Sleep(outage)
				line.Set(netem.Settings{Mbit: 100})
				if outage > time.Minute { // which outlasts the dial's deadline
					_ = conn.SetDeadline(time.Now().Add(time.Minute))
				}
				if _, err := io.ReadAll(conn); !errors.Is(err, reason.Reset) {
					t.Errorf("after an outage of %v: %v", outage, err)
				}
			})
		}
	}
}
