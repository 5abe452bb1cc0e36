package circuittest

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func TestCircuitsAvoidAShrunkenEntryUntilItRecovers(t *testing.T) {
	t.Parallel()
	specs := append(Standard(20, 1), slices.Repeat([]Spec{{Side: consensus.Entry, Mbit: 20}}, 3)...)
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		address := n.Host(echoStream)
		socket, _ := n.Socket(100)
		c, users := n.Client(socket), make([]*client.User, 120)
		for i := range users {
			users[i] = testkit.Must(c.NewUser(""))
		}
		// entries publishes a capacity for one relay, and returns where each user's next circuit begins.
		entries := func(resized keys.ID, kbit uint32) (ids []keys.ID) {
			n.handTo(n.Directory, n.edited(2, time.Now(), func(r *consensus.Relay) {
				r.Additions = "" // of the last document
				r.MarkWitness()
				if r.CapacityKbit = 20_000; r.ID == resized {
					r.CapacityKbit = kbit
					r.MarkShed(uint8(100 - kbit/200))
				}
			}))
			for _, u := range users {
				conn := testkit.Must(u.NewSession().Dial(t.Context(), address))
				if err := conn.Established(t.Context()); err != nil {
					t.Fatal(err)
				}
				ids = append(ids, conn.Path().Entry.ID)
				conn.Close()
			}
			return ids
		}
		before := entries(keys.ID{}, 0)
		shrunken, stayed, left := before[0], 0, 0
		for i, entry := range entries(shrunken, 6_200) {
			switch {
			case entry == before[i] && entry == shrunken:
				stayed++
			case before[i] == shrunken:
				left++
			case entry != before[i]:
				t.Error("a user of another entry moved")
			}
		}
		if t.Logf("%d stayed and %d left", stayed, left); left == 0 {
			t.Error("nobody spared the entry")
		}
		if !slices.Equal(entries(keys.ID{}, 0), before) {
			t.Error("not every user came back")
		}
	})
}
