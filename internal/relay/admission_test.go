package relay

import (
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/lab/memnet"
)

func TestStatsCountShedBuildsWithShedHellos(t *testing.T) {
	var network memnet.Network
	r := testkit.Must(New(Config{
		Identity: keys.Generate(), Socket: network.Listen(network.NewAddr()), Bandwidth: 1e6, Memory: 64 << 20,
		Directory: directory.Fixed(&consensus.Document{}),
	}))
	defer r.endpoint.Close()
	const builds, hellos = 5, 2
	r.locked(func() { // which stops the relay's clock
		var sender account
		for range ownBuildBurst + sharedBuildBurst + builds {
			r.mayHandshake(&sender)
		}
		r.endpoint.Counters.HandshakesShed = hellos
	})
	for range 2 {
		if got := r.Stats().Drops.Handshakes; got != builds+hellos {
			t.Errorf("%d were counted, of %d builds and %d Hellos", got, builds, hellos)
		}
	}
}

// A dead entry's users have filled the room for repairs, and keep it.
func TestRepairsCannotShutHeirsOut(t *testing.T) {
	var network memnet.Network
	r := testkit.Must(New(Config{
		Identity: keys.Generate(), Socket: network.Listen(network.NewAddr()), Bandwidth: 1e6, Memory: 64 << 20,
		Directory: directory.Fixed(&consensus.Document{}),
	}))
	defer r.endpoint.Close()
	r.locked(func() {
		admit := func(build standing) (n int) {
			for ; !r.lacksRoom(build); n++ {
				r.stats.EntryCircuits++
			}
			return n
		}
		if newcomers, repairs, heirs := admit(newcomer), admit(repair), admit(heir); repairs < newcomers/20 || heirs < newcomers/40 || heirs > repairs {
			t.Errorf("it admitted %d newcomers, then %d repairs, and then %d heirs", newcomers, repairs, heirs)
		}
	})
}
