package relayd_test

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/authority"
	"lanternpost/internal/base/config"
	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/testkit"
)

// No address that the relays know is left to tell them of the move.
func TestRelaysFollowTheOnlyAuthorityToANewAddress(t *testing.T) {
	t.Parallel()
	seat := authority.Seat{Dir: t.TempDir(), Address: testkit.ServerAddress(), PeerAddress: testkit.ServerAddress(), ProbeListen: "127.0.0.1:0"}
	charter := testkit.Must(authority.Found([]authority.Seat{seat},
		authority.Rules{Epoch: config.Duration(time.Second), Destinations: []string{"127.0.0.1:*"}, PrivateNetwork: true, TestNetwork: true, SharedSubnets: true},
		authority.Probing{FoundingRelays: 3, ProbeLength: config.Duration(200 * time.Millisecond)}))
	cfg := testkit.Must(authority.Load(filepath.Join(seat.Dir, authority.ConfigFile)))
	run := func() (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			if err := authority.Run(ctx, cfg, authority.Hooks{}); err != nil {
				t.Error(err)
			}
		})
		t.Cleanup(running.Wait)
		return func() { cancel(); running.Wait() }
	}
	stop, w := run(), world{networkFile: filepath.Join(seat.Dir, authority.NetworkFile)}
	w.join(t, func(c *relayd.Config) { c.Entry = true })
	w.join(t, func(c *relayd.Config) { c.Exit = true })
	middle := w.join(t, nil)
	testkit.Eventually(t, "the founding", func() bool { return middle.status().Epoch > 0 })

	stop()
	last := middle.status().Epoch
	cfg.Listen = testkit.ServerAddress()
	charter.Members[0].Address = cfg.Listen
	testkit.Must(0, config.Write(cfg.Charter, charter))
	run()
	testkit.Eventually(t, "later epochs", func() bool { return middle.status().Epoch > last+3 })
}
