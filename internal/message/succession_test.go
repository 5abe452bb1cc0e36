package message

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

func TestAStreamWithAnEarlierKeyFindsTheInboxsOtherProcesses(t *testing.T) {
	identities, succession := []*keys.Identity{keys.Generate()}, [][]byte(nil) // newest first
	for range 6 {
		next := keys.Generate()
		succession = slices.Insert(succession, 0, testkit.Must(Endorse(identities[0], next.ID())))
		identities = slices.Insert(identities, 0, next)
	}
	var listed [][]byte
	for place, identity := range map[string]*keys.Identity{"process.example.org:7410": identities[0], "stranger.test:1": keys.Generate()} {
		server := testkit.Must(NewServer(identity, time.Now, succession...)) // anyone can copy the certificates
		defer server.Close()
		server.Place = place
		listed = append(listed, testkit.Must(server.Prekey()))
		if size := len(listed[len(listed)-1]); size > maxPrekeySize {
			t.Errorf("a prekey has %d bytes", size)
		}
	}
	for age, known := range append(identities[:4:4], keys.Generate()) {
		s := &channel{ctx: t.Context(), state: NewState(Address{known.ID(), "address.test:1"}, time.Now()), route: Route{
			Dial:   func(context.Context, string) (net.Conn, error) { return nil, nil },
			Listed: func(context.Context) ([][]byte, time.Time, error) { return listed, time.Now(), nil },
		}}
		want := []string{"process.example.org:7410", "address.test:1", "process.example.org:7410"}
		if age == 4 { // another inbox's source
			want = []string{"address.test:1", "address.test:1"}
		}
		for _, place := range want {
			if _, to, _ := s.dial(t.Context()); to.hostPort != place {
				t.Errorf("with key %d, the stream dialled %s in place of %s", age, to.hostPort, place)
			}
		}
	}
}
