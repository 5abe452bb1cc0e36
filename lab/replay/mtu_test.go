package replay

import (
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
)

func TestUploadsSoonRecoverWhenEveryPathNarrows(t *testing.T) {
	t.Parallel()
	const narrowAt, length = 4 * time.Second, 10 * time.Second
	network := Small{Middles: 8, OneWay: 30 * time.Millisecond, Seed: exact.Seed(t)}
	r := Play(t, Config{
		Scenario: network.With(Chat(lightUsers, length), Uploads(20, 30, length)), Patience: time.Hour, Drain: time.Second, Seed: network.Seed,
		Changes: []string{narrowAt.String() + "-99s entry*,middle*,client* mtu=1280"},
	})
	within(t, "the part of the 20 Mbit/s that is goodput 2 s later", r.Between(narrowAt+2*time.Second, length).CarriedMbit/20, 0.6, 1)
}
