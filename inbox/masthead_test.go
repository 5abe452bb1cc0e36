package inbox

import (
	"testing"
	"time"

	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func TestEveryPeerLearnsOfAMasthead(t *testing.T) {
	t.Parallel()
	peers, cards := startPeers(t), seal.Cards{must(seal.NewKey("alice")).Card()}
	for _, one := range peers {
		check(one.followMasthead(one.ctx))
	}
	key, signed := seal.NewNewsroomKey(), seal.Masthead{}
	for _, one := range peers {
		signed = must(key.Sign(cards, signed.Stamp, time.Now(), time.Hour))
		check(one.SetMasthead(one.ctx, signed.Text()))
	}
	for _, one := range peers {
		testkit.Eventually(t, "it has the last", func() bool {
			held := one.masthead.copy.Load()
			return held.serial == uint64(signed.Serial) && string(held.frames[0].Payload) == signed.Text()
		})
	}
}
