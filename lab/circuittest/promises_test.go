package circuittest

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
)

func TestAMiddleThatFailsCostsAMessageAtMostOneRoundTrip(t *testing.T) {
	t.Parallel()
	for slot := range 4 {
		t.Run(fmt.Sprint("slot ", slot), func(t *testing.T) {
			specs := Standard(20, 1)
			for i := range specs {
				specs[i].Delay = time.Duration(30+2*i) * time.Millisecond
			}
			Simulate(t, specs, func(t *testing.T, n *Network) {
				conn := n.dialHosted(t)
				slowestEcho := func() (slowest time.Duration) {
					for range 20 {
						began := time.Now()
						echo(t, conn, 300, nil)
						slowest = max(slowest, time.Since(began))
						time.Sleep(500 * time.Millisecond)
					}
					return slowest
				}
				time.Sleep(2 * time.Second)
				roundTrip := slowestEcho()
				n.Node(conn.Path().Legs[slot].Middle.ID).Cut()
				after := slowestEcho()
				t.Logf("%v before, and %v after", roundTrip, after)
				if after-roundTrip > roundTrip {
					t.Error("that is over one more round trip")
				}
			})
		})
	}
}

// upload is a circuit that sends without end.
type upload struct {
	*client.Conn
	arrived *atomic.Int64
}

func (n *Network) upload(t *testing.T, s *client.Session) (upload, error) {
	arrived := new(atomic.Int64)
	conn := dial(t, s, n.Host(func(c net.Conn) {
		for {
			size, err := io.CopyN(io.Discard, c, 1000)
			arrived.Add(size)
			if err != nil {
				return
			}
		}
	}))
	t.Cleanup(conn.Abort)
	_ = conn.SetDeadline(time.Time{})
	if err := conn.Established(t.Context()); err != nil {
		return upload{}, err
	}
	go func() {
		for chunk, err := make([]byte, 32<<10), error(nil); err == nil; {
			_, err = conn.Write(chunk)
		}
	}()
	return upload{conn, arrived}, nil
}

// checkFlowing fails unless every upload delivers something within a time.
func checkFlowing(t *testing.T, uploads []upload, within time.Duration) {
	t.Helper()
	var before []int64
	for _, u := range uploads {
		before = append(before, u.arrived.Load())
	}
	time.Sleep(within)
	for i, u := range uploads {
		if u.Err() != nil || u.arrived.Load() == before[i] {
			t.Errorf("circuit %d delivered %d bytes in %v: %v", i, u.arrived.Load()-before[i], within, u.Err())
		}
	}
}

// Given the memory, these circuits would hold up to three times what the exit allows out of order.
func TestAStalledMiddleKeepsAnExitWithinItsLimit(t *testing.T) {
	t.Parallel()
	const circuits, memory = 40, 8 << 20
	specs := spread(Standard(10, 1))
	specs[1].Memory = memory
	Simulate(t, specs, func(t *testing.T, n *Network) {
		var uploads []upload
		for range circuits {
			s, _ := n.newSession()
			u, err := n.upload(t, s)
			if err != nil {
				t.Fatal(err)
			}
			uploads = append(uploads, u)
		}
		time.Sleep(3 * time.Second)
		n.Nodes[5].Cut()
		time.Sleep(time.Second) // for what had passed the middle
		for range 7 {
			checkFlowing(t, uploads, 5*time.Second)
		}
		peak := n.Nodes[1].Stats().PeakReorderBytes
		t.Logf("%d KB out of order at the peak", peak>>10)
		if peak == 0 || peak > memory/16 {
			t.Errorf("want some, and at most %d KB", memory/16>>10)
		}
	})
}

func TestExitShortOfBandwidthRefusesWithoutDropsOrRedraws(t *testing.T) {
	t.Parallel()
	specs := Standard(50, 2)
	specs[1].Mbit = 1
	for range 8 {
		specs = append(specs, Spec{Side: consensus.Exit, Mbit: 1})
	}
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		var uploads []upload
		var refusal error
		for refusal == nil && len(uploads) < 200 {
			var u upload
			if u, refusal = n.upload(t, s); refusal == nil {
				uploads = append(uploads, u)
			}
			time.Sleep(500 * time.Millisecond)
		}
		if why, ok := errors.AsType[*reason.Error](refusal); !ok || why.Code != reason.Overloaded || why.RetryAfter <= 0 || len(uploads) < 2 {
			t.Fatalf("after %d circuits: %v", len(uploads), refusal)
		}
		t.Logf("refused after %d circuits", len(uploads))
		checkFlowing(t, uploads, 30*time.Second) // when a silent circuit would give up

		first, next := uploads[0].Path(), dial(t, s, n.Host(echoStream)).Path()
		if next.Entry.ID != first.Entry.ID || next.Exit.ID != first.Exit.ID || !slices.Equal(next.Legs, first.Legs) {
			t.Error("the overload moved the session to other relays")
		}
	})
}
