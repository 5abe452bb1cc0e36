package circuittest

import (
	"bytes"
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/message"
)

func (s *source) attach(t *testing.T, size int, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	return s.stream.Attach(ctx, message.Attachment{Name: "file", Content: bytes.NewReader(randomBytes(size)), Size: int64(size)})
}

// Each user holds one of the exit's places for its stream, and wants a second for a file.
func TestUsersWithFilesDoNotDeadlockAFullExit(t *testing.T) {
	t.Parallel()
	const users = 4
	specs := spread(Standard(20, 1))
	specs[1].Sockets = users
	Simulate(t, specs, func(t *testing.T, n *Network) {
		inbox := n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn })
		var sources []*source
		for range users {
			s := n.newSource(t, inbox)
			if sources = append(sources, s); !s.send(t, time.Minute) {
				t.Fatal("a message had no receipt")
			}
		}
		var attaching sync.WaitGroup
		for _, s := range sources {
			attaching.Go(func() {
				if err := s.attach(t, 600_000, 30*time.Second); err != nil {
					t.Error(err)
				}
				if !s.send(t, 2*time.Second) || s.circuits()[0].Fate() != client.Open {
					t.Error("the stream has lost its circuit")
				}
			})
		}
		attaching.Wait()
	})
}

func TestAMessageTakesItsCircuitBackFromAFile(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(4, 1))
	specs[1].Sockets = 1
	Simulate(t, specs, func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn }))
		s.send(t, time.Minute)
		attached := make(chan error)
		go func() { attached <- s.attach(t, 30<<20, 10*time.Minute) }()
		for range 4 {
			time.Sleep(15 * time.Second)
			if !s.send(t, 3*time.Second) {
				t.Error("a message waited for the file")
			}
		}
		if err := <-attached; err != nil || s.circuits()[0].Fate() != client.Open {
			t.Errorf("the file: %v; the circuit is %v", err, s.circuits()[0].Fate())
		}
	})
}
