package drill

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// rig is a Participant whose time stands still.
type rig struct{ *Participant }

func newRig(t *testing.T, authorities int, founded bool) rig {
	doc := &consensus.Document{Epoch: 1, Start: time.Now().Truncate(time.Second).UTC(), Length: time.Hour}
	var list []consensus.Authority
	header, signatures := doc.Header(), map[keys.ID][]byte{}
	for range authorities {
		identity := keys.Generate()
		list, signatures[identity.ID()] = append(list, consensus.Authority{ID: identity.ID()}), header.Sign(identity)
	}
	tracker := testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: list}))
	if founded {
		if err := tracker.Offer(directory.Signed{Header: testkit.Must(consensus.Assemble(header, list, signatures)), Document: doc}); err != nil {
			t.Fatal(err)
		}
	}
	e := link.NewEndpoint(link.Config{Memory: 1 << 20})
	e.Lock() // for good, since it has no socket
	return rig{New(e, tracker, keys.ID{}, nil)}
}

// call has one authority call the drill id, with one pair at a rate.
func (r rig) call(authority int, id uint64, startsIn time.Duration, kbit uint32) {
	from := r.caller(testkit.Must(r.directory.Authorities()[authority].ID.LinkKey()))
	call := Call{ID: id, StartsIn: startsIn, Length: time.Second, Pairs: []Pair{{Kbit: kbit}}}
	r.takeCall(from, nil, call.Cells(new(cell.Pool))[0].Body())
}

func (r rig) starts() (starts []time.Duration) {
	for _, o := range r.orders {
		starts = append(starts, o.exchange.start-r.endpoint.Now())
	}
	return starts
}

func TestNoMinorityOfAuthoritiesCanCallADrill(t *testing.T) {
	for authorities, needed := range map[int]int{1: 1, 2: 2, 3: 2, 4: 2, 7: 3, 9: 3} {
		r := newRig(t, authorities, true)
		for authority := range needed {
			if len(r.orders) > 0 {
				t.Errorf("%d of %d authorities called a drill", authority, authorities)
			}
			r.call(authority, 1, time.Second, 100)
			r.call(authority, 1, time.Second, 100)
		}
		if len(r.orders) != 1 {
			t.Errorf("%d of %d authorities called %d drills", needed, authorities, len(r.orders))
		}
	}
}

func TestALiarCannotChangeWhatADrillAsks(t *testing.T) {
	r := newRig(t, 4, true)
	r.call(0, 1, time.Second, 9999)
	r.call(1, 1, time.Second, 100)
	r.call(2, 1, time.Second, 100)
	if len(r.orders) != 1 || r.orders[0].pairs[0].Kbit != 100 {
		t.Errorf("it holds %d drills", len(r.orders))
	}
}

func TestARepeatedCallCannotMoveADrill(t *testing.T) {
	r := newRig(t, 4, true)
	r.call(0, 1, 20*time.Second, 100) // the liar's
	r.call(1, 1, 10*time.Second, 100)
	r.call(2, 1, 10*time.Second, 100)
	r.call(0, 1, time.Second, 100)
	r.call(0, 2, 10*time.Second, 100)
	if starts := r.starts(); !slices.Equal(starts, []time.Duration{10 * time.Second}) {
		t.Errorf("drills start in %v", starts)
	}
}

func TestBeforeTheFirstConsensusEachAuthorityCallsItsOwn(t *testing.T) {
	r := newRig(t, 4, false)
	r.call(0, 1, time.Second, 100)
	r.call(1, 2, 3*time.Second, 100)
	if starts := r.starts(); !slices.Equal(starts, []time.Duration{time.Second, 3 * time.Second}) {
		t.Errorf("drills start in %v", starts)
	}
}
