package circuittest

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// The path's round trip is 200 ms, and the inbox takes 300 ms more, so the exit acknowledges each flight before the inbox answers it.
// A successor alone takes 1.3 s, and these idle middles need half a second each to find the exit silent.
func TestADeathCostsLittleWhereverTheMessageIs(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ entry, warm bool }{{true, true}, {false, true}, {true, false}, {false, false}} {
		for after := 225 * time.Millisecond; after < 1200*time.Millisecond; after += 100 * time.Millisecond {
			specs := withSpares()
			for i := range specs {
				specs[i].Delay = 33 * time.Millisecond
			}
			Simulate(t, specs, func(t *testing.T, n *Network) {
				s := n.newSource(t, n.hostInboxThat(func() bool { time.Sleep(300 * time.Millisecond); return true }))
				for i := 0; test.warm && i < 2; i++ { // the second has the legs timed
					s.send(t, time.Minute)
					time.Sleep(5 * time.Second)
				}
				time.AfterFunc(after, func() {
					if p := s.circuits()[0].Path(); test.entry {
						n.Node(p.Entry.ID).Cut()
					} else {
						n.Node(p.Exit.ID).Cut()
					}
				})
				began := time.Now()
				if s.send(t, time.Minute); time.Since(began) > 4*time.Second {
					t.Errorf("%+v: it died after %v, and the message took %v", test, after, time.Since(began))
				}
				time.Sleep(time.Second)
			})
		}
	}
}

// No data is in flight, and no other event comes to wake the circuit.
func TestAQuestionStartsTheWaitAtOnce(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		s.send(t, time.Minute)
		time.Sleep(5 * time.Second)
		for _, middle := range n.Nodes[2:] {
			middle.Cut()
		}
		s.circuits()[0].Ask()
		if time.Sleep(450 * time.Millisecond); s.circuits()[0].Problem() == nil {
			t.Error("the circuit is not late")
		}
	})
}

// More entries die than a user ever has at once, and none comes back. The authorities drop them only once a list of stand-ins is nearly spent.
func TestCircuitsOutliveEntriesThatDieForGood(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(30), func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		plain := dial(t, s.user.NewSession(), n.Host(echoStream))
		_ = plain.SetDeadline(time.Time{})
		echo(t, plain, 300, nil)
		var dead []keys.ID
		for round := range 20 {
			dead = append(dead, plain.Path().Entry.ID)
			began := time.Now()
			n.Node(dead[round]).Cut()
			if echo(t, plain, 300, nil); !s.send(t, time.Minute) || time.Since(began) > 3*time.Second {
				t.Errorf("death %d cost %v", round, time.Since(began))
			}
			if len(dead)%path.StandInPlaces == 0 {
				doc := n.edited(2, time.Now(), func(*consensus.Relay) {})
				doc.Relays = slices.DeleteFunc(doc.Relays, func(r consensus.Relay) bool { return slices.Contains(dead, r.ID) })
				n.handTo(n.Directory, doc)
			}
			time.Sleep(15 * time.Second)
		}
		if !s.keptFirstCircuit() {
			t.Errorf("the stream took %d circuits", len(s.circuits()))
		}
	})
}
