package circuittest

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

// withManyExits has two honest entries and 20 exits.
func withManyExits() []Spec {
	specs := withPlayedEntry()
	specs[0].Absent, specs[0].Mbit = false, 20
	return specs
}

// The first exit resets some connections after 6 s each, and shows a wrong key on the next.
func TestOneExitCannotEndANewStream(t *testing.T) {
	t.Parallel()
	for _, resets := range []int32{0, 2} {
		Simulate(t, withManyExits(), func(t *testing.T, n *Network) {
			var connections atomic.Int32
			wrongKey := testkit.Must(message.ServerTLS(keys.Generate()))
			s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn {
				switch number := connections.Add(1); {
				case number <= resets:
					go func() { _, _ = io.Copy(io.Discard, conn) }()
					time.Sleep(6 * time.Second)
				case number == resets+1:
					_ = tls.Server(conn, wrongKey).Handshake()
				default:
					return conn
				}
				return nil
			}))
			if !s.send(t, time.Minute) {
				status, _ := s.stream.Status()
				t.Errorf("after %d resets and a wrong key: %v", resets, status.Problem)
			}
		})
	}
}

func TestAWrongKeyThroughEveryExitEndsANewStream(t *testing.T) {
	t.Parallel()
	for _, specs := range [][]Spec{withManyExits(), spread(Standard(20, 1))} {
		Simulate(t, specs, func(t *testing.T, n *Network) {
			address := n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn })
			address.Key = keys.Generate().ID()
			s := n.newSource(t, address)
			s.send(t, 10*time.Second)
			if status, _ := s.stream.Status(); !status.Ended || !errors.Is(status.Problem, message.ErrWrongInbox) {
				t.Errorf("the stream is %+v", status)
			}
		})
	}
}
