package circuittest

import (
	"context"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func TestOnlyASessionWithASlowExitHasASecondAndThatIsOne(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(append(Standard(20, 1), Spec{Side: consensus.Exit, Mbit: 20}, Spec{Side: consensus.Exit, Mbit: 20})), func(t *testing.T, n *Network) {
		address := n.Host(echoStream)
		socket, _ := n.Socket(100)
		user := testkit.Must(n.Client(socket).NewUser(""))
		var slow keys.ID
		n.handTo(n.Directory, n.edited(2, time.Now(), func(r *consensus.Relay) {
			if r.Side == consensus.Exit && slow == (keys.ID{}) {
				slow, r.CapacityKbit, r.EndWeight = r.ID, r.CapacityKbit/5, r.EndWeight/5
			}
		}))
		seconds := 0
		for sessions := 0; sessions < 1000 && seconds < 2; sessions++ {
			session := user.NewSession()
			exit := func(ctx context.Context) keys.ID {
				conn := testkit.Must(session.Dial(ctx, address))
				defer conn.Close()
				testkit.Must(0, conn.Established(ctx))
				return conn.Path().Exit.ID
			}
			first, bySecond := exit(t.Context()), client.BySecondExit(t.Context(), false)
			has, second := session.HasSecondExit(false), exit(bySecond)
			if has != (first == slow) || has == (second == first) || exit(bySecond) != second {
				t.Fatalf("slow: %v; has a second: %v; met another: %v", first == slow, has, second != first)
			}
			if has {
				seconds++
			}
		}
		if seconds == 0 {
			t.Error("no session had a second exit")
		}
	})
}
