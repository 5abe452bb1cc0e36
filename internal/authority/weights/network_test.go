package weights

import (
	"net/netip"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

type failer interface {
	Helper()
	Fatal(...any)
}

// testRelay is a relay as all authorities find it.
type testRelay struct {
	Candidate
	kbit   uint32
	failed uint16 // per mille of service probes
	down   bool
}

// testNetwork runs epochs with four authorities.
type testNetwork struct {
	params Params
	relays []*testRelay
	state  State
	doc    *consensus.Document
}

func newNetwork() *testNetwork {
	return &testNetwork{params: Params{Authorities: 4, EpochLength: time.Hour}}
}

func (n *testNetwork) add(mbit float64, enter, exit bool) *testRelay {
	i := len(n.relays) + 1
	r := &testRelay{kbit: uint32(mbit * 1000), Candidate: Candidate{
		ID: keys.ID{byte(i), byte(i >> 8)}, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{byte(i >> 8), byte(i), 0, 1}), 1),
		Bandwidth: 1e11, WillEnter: enter, WillExit: exit,
	}}
	n.relays = append(n.relays, r)
	return r
}

// crowd adds entries, exits and middles in turn.
func (n *testNetwork) crowd(count int, mbit float64) *testNetwork {
	for i := range count {
		n.add(mbit, i%3 == 0, i%3 == 1)
	}
	return n
}

func (n *testNetwork) input() Input {
	in := Input{Start: time.Unix(0, 0).Add(time.Duration(n.state.Epoch) * 24 * time.Hour), Votes: make([]Vote, n.params.Authorities)}
	for _, r := range n.relays {
		if r.down {
			continue
		}
		in.Candidates = append(in.Candidates, r.Candidate)
		for i := range in.Votes {
			in.Votes[i].Reports = append(in.Votes[i].Reports, Report{
				ID: r.ID, CapacityKbit: r.kbit, Served: 1000 - r.failed, ServedEpoch: n.state.Epoch,
				ProvedKbit: r.kbit, ProvedEpoch: n.state.Epoch,
			})
		}
	}
	for i := range in.Votes {
		in.Votes[i].Authority = keys.ID{byte(i)}
	}
	return in
}

func (n *testNetwork) apply(t failer, in Input) {
	t.Helper()
	var err error
	if n.doc, n.state, err = Next(n.params, n.state, n.doc, in); err != nil {
		t.Fatal(err)
	}
}

func (n *testNetwork) run(t failer, epochs int) {
	t.Helper()
	for range epochs {
		n.apply(t, n.input())
	}
}

func (n *testNetwork) weight(r *testRelay) uint32 { return n.state.Explain(r.ID).Weight }
