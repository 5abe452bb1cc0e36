package message

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
)

// Whichever single place works, a stream finds it before it tries any other twice.
func TestAStreamTriesEachPlaceInTurn(t *testing.T) {
	identity := keys.Generate()
	all := []string{"address.test:1", "a.test:1", "b.test:1", "c.test:1", "spare.test:1"}
	var listed [][]byte
	for _, place := range all[1:4] {
		listed = append(listed, signPrekey(identity, time.Now().Add(time.Hour), make([]byte, prekeyPublicSize), Process{Place: place}))
	}
	forged := signPrekey(identity, time.Now().Add(time.Hour), make([]byte, prekeyPublicSize), Process{Place: "forged.test:1"})
	forged[len(forged)-1]++
	rapid.Check(t, func(r *rapid.T) {
		s := &channel{ctx: t.Context(), state: NewState(Address{identity.ID(), all[0]}, time.Now()), route: Route{
			Dial:   func(context.Context, string) (net.Conn, error) { return nil, nil },
			Listed: func(context.Context) ([][]byte, time.Time, error) { return append(listed, forged), time.Now(), nil },
		}}
		s.places.spares = all[4:]
		for _, working := range rapid.SliceOfN(rapid.SampledFrom(all), 1, 5).Draw(r, "working") {
			var tried []string
			for {
				_, to, _ := s.dial(t.Context())
				if !slices.Contains(all, to.hostPort) || slices.Contains(tried, to.hostPort) {
					r.Fatalf("dialled %s after %v", to.hostPort, tried)
				} else if (to.prekey != nil) != slices.Contains(all[1:4], to.hostPort) || to.prekey != nil && to.prekey.Place != to.hostPort {
					r.Fatalf("dialled %s with the wrong prekey", to.hostPort)
				}
				if tried = append(tried, to.hostPort); to.hostPort == working {
					(&connection{channel: s, place: to}).follow(Additions(nil).With(TagPlaces, []byte(all[4])))
					break
				}
			}
			if s.state.Inbox.HostPort != all[0] {
				r.Fatalf("the address became %s", s.state.Inbox.HostPort)
			}
		}
	})
}

func TestAStreamThatIsSentToADeadProcessTriesThatOnesSparesNext(t *testing.T) {
	p, state := places{current: "a1:1", works: true, spares: []string{"b2:1"}}, State{}
	p.noteMove([]string{"b1:1", "c1:1"})
	if first, second := p.next(&state, false, nil), p.next(&state, true, nil); first != "b1:1" || second != "c1:1" {
		t.Errorf("it tried %s, and then %s", first, second)
	}
}
