package relayd_test

import (
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/testkit"
)

// The exit's router loses its port forward for a while. Its kernel then answers just as that of a dead exit would.
func TestACircuitOutlivesAClosedPortInFrontOfItsExit(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var unplug func()
	middle, exit := w.join(t, nil), w.join(t, func(cfg *relayd.Config) {
		cfg.Exit, cfg.AllowPrivate = true, []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
		cfg.Address, unplug = forwardFrom(t, testkit.ServerAddress(), cfg.Listen)
	})
	entry := slices.IndexFunc(w.founders, func(r consensus.Relay) bool { return r.Side == consensus.Entry })
	route := path.Path{Entry: w.founders[entry], Exit: exit.listed(), Legs: []path.Leg{{Middle: middle.listed(), Share: 1000}}}
	conn := testkit.Must(w.user.DialPath(t.Context(), route, testkit.Serve(t, testkit.Echo)))
	defer conn.Abort()
	echo := func() {
		t.Helper()
		_ = conn.SetDeadline(time.Now().Add(2 * time.Minute))
		_, _ = conn.Write([]byte("hello"))
		if _, err := io.ReadFull(conn, make([]byte, len("hello"))); err != nil {
			t.Fatal(err)
		}
	}
	echo()
	unplug()
	mend := time.AfterFunc(35*time.Second, func() { forwardFrom(t, exit.cfg.Address, exit.cfg.Listen) })
	defer mend.Stop()
	echo()
}
