package circuittest

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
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

// The first exit sends one byte of a TLS record every 15 s, or every tenth of a second.
func TestATrickleDoesNotHoldAStream(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{15 * time.Second, 100 * time.Millisecond} {
		Simulate(t, withManyExits(), func(t *testing.T, n *Network) {
			var victim atomic.Pointer[source]
			victim.Store(n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn {
				if victim.Load().exitsShown() > 1 {
					return conn
				}
				go func() { _, _ = io.Copy(io.Discard, conn) }()
				for _, err := conn.Write([]byte{22, 3, 3, 0x30, 0}); err == nil; _, err = conn.Write([]byte{0}) {
					time.Sleep(gap)
				}
				return nil
			})))
			if !victim.Load().send(t, time.Minute) {
				t.Error("one exit held a message")
			}
		})
	}
}

// The inbox says nothing, but for a burst of bytes at a moment of its choice.
func TestInboxCannotMakeASourceLeaveItsEntries(t *testing.T) {
	t.Parallel()
	Simulate(t, append(withManyExits(), slices.Repeat([]Spec{{Side: consensus.Entry, Mbit: 20}}, 8)...), func(t *testing.T, n *Network) {
		var connections atomic.Int32
		s := n.newSource(t, message.Address{Key: keys.Generate().ID(), HostPort: n.Host(func(conn net.Conn) {
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			time.Sleep(time.Duration(connections.Add(1)%13)*4*time.Second - 40*time.Millisecond)
			_, _ = conn.Write(make([]byte, 8<<10))
		})})
		s.send(t, time.Second)
		entries := entriesIn(s.file)
		s.send(t, time.Hour)
		for _, conn := range s.circuits() {
			if !slices.Contains(entries, conn.Path().Entry.ID) {
				t.Fatal("a circuit used a third entry")
			}
		}
		if len(entries) != 2 || !slices.Equal(entriesIn(s.file), entries) || len(s.circuits()) < 20 {
			t.Errorf("after %d circuits the user has %d entries", len(s.circuits()), len(entriesIn(s.file)))
		}
	})
}

func TestAStreamIsBackSoonAfterItsInboxHasHungForAnHour(t *testing.T) {
	t.Parallel()
	Simulate(t, withManyExits(), func(t *testing.T, n *Network) {
		var hangs atomic.Bool
		s := n.newSource(t, n.hostInbox(&hangs))
		s.send(t, time.Minute)
		hangs.Store(true)
		if s.send(t, time.Hour) {
			t.Fatal("the inbox did not hang")
		}
		if hangs.Store(false); !s.send(t, 2*time.Minute) || len(entriesIn(s.file)) != 2 {
			t.Errorf("the user has %d entries", len(entriesIn(s.file)))
		}
	})
}
