package relaycmd

import (
	"context"
	"log/slog"
	"net/netip"
	"path/filepath"
	"testing"

	"lanternpost/internal/directory"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestABridgeWhoseAuthoritiesAreGoneAsksAnEntry(t *testing.T) {
	file, anyPort := testkit.Must(network.Read(lanterntest.New(t).NetworkFile)), netip.MustParseAddrPort("127.0.0.1:0")
	file.Authorities[0].Address = testkit.UnusedAddress()
	bridge := bridgeCommand{
		Network: filepath.Join(t.TempDir(), "network.toml"), StateDir: t.TempDir(),
		Websocket: anyPort, Plain: anyPort, SendFrom: anyPort.Addr(), MaxConnections: 1,
	}
	testkit.Must(0, file.Save(bridge.Network))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- bridge.Run(ctx, slog.New(slog.DiscardHandler)) }()
	testkit.Eventually(t, "it to have a consensus", func() bool { return directory.HasSaved(bridge.StateDir) })
	stop()
	if err := <-ended; err != nil {
		t.Error(err)
	}
}
