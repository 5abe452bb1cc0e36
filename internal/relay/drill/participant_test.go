package drill

import (
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/link"
)

func TestOfTwoDrillsThatOverlapTheOneInTurnStays(t *testing.T) {
	now := time.Unix(1.8e9, 0)
	tracker, err := directory.NewTracker(directory.TrackerConfig{Authorities: make([]consensus.Authority, 1), Clock: func() time.Time { return now }})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		firstInTurn bool
		apart       time.Duration
		left        int
	}{{true, 500 * time.Millisecond, 1}, {false, 500 * time.Millisecond, 1}, {true, 800 * time.Millisecond, 2}, {false, 800 * time.Millisecond, 2}} {
		e := link.NewEndpoint(link.Config{Memory: 1 << 20})
		e.Lock() // for good, since it has no socket
		p, _ := NewParticipant(e, tracker, keys.ID{}, []keys.ID{keys.Generate().ID(), keys.Generate().ID()}, nil)
		callers := map[bool]*caller{}
		for _, c := range p.callers {
			callers[c.rank == Turn(now, Budget, 2)] = c
		}
		for i, from := range []*caller{callers[test.firstInTurn], callers[!test.firstInTurn]} {
			call := Call{StartsIn: time.Second + time.Duration(i)*test.apart, Length: time.Second}
			if p.admit(from, e.Now()+call.StartsIn, call.Length) {
				p.orders = append(p.orders, p.newOrder(from, nil, call, 0))
			}
		}
		if len(p.orders) != test.left || test.left == 1 && p.orders[0].caller != callers[true] {
			t.Errorf("%+v left %d drills", test, len(p.orders))
		}
	}
}
