package circuittest

import (
	"errors"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/netem"
	"lanternpost/internal/transport/cell"
)

func TestADialThatFailsNamesItsCause(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		heldUp, middlesDie, epochTurns bool
		want                           reason.Code
	}{
		"its build lies in a queue":     {heldUp: true, want: reason.Overloaded},
		"it is refused after its epoch": {heldUp: true, epochTurns: true, want: reason.Overloaded},
		"its middles are dead":          {middlesDie: true, want: reason.PathLost},
	} {
		t.Run(name, func(t *testing.T) {
			specs := spread(Standard(20, 1))
			specs[0].Absent = test.heldUp
			Simulate(t, specs, func(t *testing.T, n *Network) {
				var entry *playedEntry
				if test.heldUp {
					entry = n.playEntry(n.Nodes[0], func(_ *playedCircuit, c *cell.Cell, _ bool) bool { return c.Kind != cell.Joined })
				}
				if test.middlesDie {
					for _, node := range n.Nodes[2:] {
						node.Cut()
					}
				}
				s, _ := n.newSession()
				conn := dial(t, s, n.Host(echoStream))
				_, _ = conn.Write([]byte("early"))
				if time.Sleep(3 * time.Second); test.epochTurns {
					n.handTo(n.Directory, n.edited(2, time.Now(), func(*consensus.Relay) {}))
					entry.do(func() {
						for _, label := range entry.circuits[0].labels {
							entry.sendTo(entry.circuits[0].client, cell.LegDown, append([]byte{label}, onion.Verdict{Code: reason.Overloaded}.Encode()...)...)
						}
					})
				}
				if err := conn.Established(t.Context()); !errors.Is(err, test.want) {
					t.Errorf("got %v, want %v", err, test.want)
				}
			})
		})
	}
}

func TestADialThatWasRefusedForLoadSaysSoThoughItsEntryThenFallsBehind(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[0].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		entry := n.playEntry(n.Nodes[0], func(circuit *playedCircuit, _ *cell.Cell, _ bool) bool {
			circuit.sayLegsDown(reason.Overloaded)
			return false
		})
		s, _ := n.newSession()
		conn := dial(t, s, n.Host(echoStream))
		time.Sleep(3 * time.Second)
		entry.line.Set(netem.Settings{Mbit: 20, CutIn: true})
		if err := conn.Established(t.Context()); !errors.Is(err, reason.Overloaded) {
			t.Errorf("the dial was told: %v", err)
		}
	})
}
