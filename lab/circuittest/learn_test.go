package circuittest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

// forms returns the ways in which an address might be held or sent.
func forms(addr netip.AddrPort) [][]byte {
	ip := addr.Addr().As16()
	return [][]byte{[]byte(addr.Addr().String() + ":"), ip[10:], be.AppendUint16(slices.Clone(ip[12:]), addr.Port())}
}

func namesOf(node *Node) [][]byte {
	id, linkKey := node.Listed.ID, testkit.Must(node.Listed.ID.LinkKey())
	return append(forms(node.Listed.Addr), id[:], []byte(id.String()), linkKey[:], node.Listed.OnionKey[:])
}

// secrets are what one user must not give away.
type secrets struct{ client, destination, message, stream, bareText [][]byte }

// useEverything takes one user through a consensus fetch, refusals, messages, a
// replaced leg, a new address and a restarted entry.
func useEverything(t *testing.T, n *Network, restartEntry func()) (s secrets) {
	ctx := testkit.Context(t)
	socket := n.listen(loopback).Socket.(*memnet.Socket)
	user := testkit.Must(n.Client(socket).NewUser(""))
	session := user.NewSession()
	s.client = forms(socket.LocalAddr())
	fetchConsensus(t, user)

	bare, address := randomBytes(40), n.Serve(Echo)
	conn := dial(t, session, address)
	echo(t, conn, len(bare), nil)
	s.bareText, s.destination = [][]byte{bare}, [][]byte{[]byte(address)}
	for address, want := range map[string]reason.Code{"not-allowed.example:1": reason.NotAllowed, testkit.UnusedAddress(): reason.Unreachable} {
		err := error(reason.ExitLost)
		for errors.Is(err, reason.ExitLost) && ctx.Err() == nil { // a given path is given up at once if its spy holds the exit up for half a second
			err = testkit.Must(user.DialPath(ctx, conn.Path(), address)).Established(ctx)
		}
		if !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
		s.destination = append(s.destination, []byte(address))
	}

	oldSocket, _ := n.Socket(100)
	old := *n.Directory.Current()
	old.Epoch--
	behind := client.New(client.Config{Socket: oldSocket, Directory: directory.Fixed(&old)})
	defer behind.Close()
	dial(t, n.Session(behind), address)
	s.client = append(s.client, forms(oldSocket.LocalAddr())...)
	eventually(t, "a stale build is refused", func() bool { return n.Nodes[0].Stats().Refusals.StaleEpoch > 0 })

	box, listener := testkit.Must(inbox.Open(ctx, inbox.Config{Dir: t.TempDir()})), testkit.Must(net.Listen("tcp", loopback.String()))
	defer box.Close()
	go func() { _ = box.Serve(listener) }()
	state := message.NewState(testkit.Must(message.ParseAddress(fmt.Sprint(box.Key(), "@", listener.Addr()))), time.Now())
	stream := message.OpenAt(ctx, state, message.Route{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		return session.Dial(ctx, listener.Addr().String())
	}})
	defer stream.Close()
	id := state.ID()
	s.destination, s.stream = append(s.destination, []byte(listener.Addr().String())), [][]byte{state.Secret[:], id[:]}

	lost := conn.Path().Legs[3].Middle.ID
	for _, fault := range []func(){
		func() {},
		func() { n.Node(lost).Drain(ctx) },
		func() { socket.Move(n.Wire.NewAddr()) },
		restartEntry,
	} {
		fault()
		body := testkit.Random(2000)
		if err := testkit.Must(stream.Send(ctx, body)).Wait(ctx); err != nil {
			t.Fatal(err)
		}
		s.message, s.client = append(s.message, body[:16], body[1500:1516]), append(s.client, forms(socket.LocalAddr())...)
	}
	eventually(t, "the leg is replaced", func() bool { return conn.Legs()[3].Up && conn.Legs()[3].Middle != lost })
	echo(t, conn, 20_000, nil)
	return s
}

func TestNoRelayLearnsBothEnds(t *testing.T) {
	t.Parallel()
	specs := Standard(20, 2)
	spies := make([]*spy, len(specs))
	for i := range specs {
		spies[i] = newSpy()
		specs[i].Wrap = spies[i].wrap
	}
	n := start(t, specs, kernelUse{tcp: true})
	entry, exit := n.Nodes[0], n.Nodes[1]
	for i, node := range n.Nodes {
		spies[i].watch(node.Relay)
	}
	s := useEverything(t, n, func() {
		entry.Cut()
		entry.stop()
		spies[0].watch(nil)
		entry.Restart()
		spies[0].watch(entry.Relay)
	})
	for i, node := range n.Nodes {
		node.stop()
		_, _ = fmt.Fprintf(spies[i], "%+v", node.Stats())
	}

	// What a relay should know is checked too, to show that the spy would see a leak.
	for i, node := range n.Nodes {
		spies[i].pry(node)
		usedMiddle := node.Stats().MiddleCells > 0
		for what, test := range map[string]struct {
			needles [][]byte
			want    bool
		}{
			"the client's address": {s.client, node == entry},
			"a destination":        {s.destination, node == exit},
			"the entry":            {namesOf(entry), node == entry || usedMiddle},
			"the exit":             {namesOf(exit), node == exit || usedMiddle},
			"unencrypted bytes":    {s.bareText, node == exit},
			"a message":            {s.message, false},
			"a stream's identity":  {s.stream, false},
		} {
			if got := spies[i].knows(test.needles...); got != test.want {
				t.Errorf("relay %d (%v) knows %s: %v", i, node.Side, what, got)
			}
		}
	}
	if sharesBytes(spies[0].cells, spies[1].cells) || !sharesBytes(spies[0].cells, slices.Concat(spies[2].cells, spies[6].cells)) {
		t.Error("the entry should share bytes with its middles, and none with the exit")
	}
}

// sharesBytes reports whether any 12 random-looking bytes are in a cell of each list.
func sharesBytes(these, those []*cell.Cell) bool {
	runs := map[[12]byte]bool{}
	for i, c := range slices.Concat(these, those) {
		for body := c.Body(); len(body) >= 12; body = body[1:] {
			if run := [12]byte(body); i < len(these) {
				runs[run] = !slices.Contains(run[:], 0)
			} else if runs[run] {
				return true
			}
		}
	}
	return false
}
