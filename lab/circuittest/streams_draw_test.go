package circuittest

import (
	"errors"
	"net"
	"strings"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/lab/resume"
)

// libraryClient returns a client as an app has it. The first node must be an entry.
func (n *Network) libraryClient(onCircuit func(user string, circuit *client.Conn)) *lanternpost.Client {
	entry := n.Nodes[0].Listed
	cfg := lanternpost.Config{Entries: []lanternpost.Entry{{Key: entry.ID.String(), Address: entry.Addr.String()}}, MemoryOnly: true, Proxy: "direct"}
	for _, a := range n.Authorities {
		cfg.Authorities = append(cfg.Authorities, lanternpost.Authority{Key: a.ID.String(), Address: a.Address})
	}
	socket, _ := n.Socket(100)
	*rig.Of(&cfg) = rig.Hooks{Socket: socket, NoTunnel: true, OnCircuit: onCircuit}
	return testkit.Must(lanternpost.New(cfg))
}

// It runs in virtual time, since a relay that a busy machine holds up is rightly left for another.
func TestEachStreamDrawsItsOwnExitOnce(t *testing.T) {
	t.Parallel()
	Simulate(t, append(withEntries(2), Spec{Side: consensus.Exit, Mbit: 100}), func(t *testing.T, n *Network) {
		var mu sync.Mutex
		entries, exits := map[keys.ID]bool{}, map[keys.ID]bool{}
		c := n.libraryClient(func(_ string, circuit *client.Conn) {
			mu.Lock()
			defer mu.Unlock()
			entries[circuit.Path().Entry.ID], exits[circuit.Path().Exit.ID] = true, true
		})
		defer c.Close()
		inbox := n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn }).String()
		use := func(stream *lanternpost.Stream) message.State {
			file := lanternpost.Attachment{Name: "a", Content: strings.NewReader("a"), Size: 1}
			if _, err := stream.Attach(testkit.Context(t), file); errors.Join(err, stream.Close()) != nil {
				t.Fatal(err)
			}
			return resume.State(stream)
		}
		state := use(testkit.Must(c.OpenStream(inbox)))
		for range 12 {
			state = use(testkit.Must(resume.Stream(c, state)))
		}
		if len(exits) != 1 {
			t.Errorf("one stream and its attachments used %d exits", len(exits))
		}
		for range 30 {
			use(testkit.Must(c.OpenStream(inbox)))
		}
		if len(entries) != 1 || len(exits) != 2 {
			t.Errorf("31 streams used %d entries and %d exits", len(entries), len(exits))
		}
	})
}
