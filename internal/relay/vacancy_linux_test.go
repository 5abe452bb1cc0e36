package relay

import (
	"context"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/lab/exact"
	"lanternpost/internal/lab/testkit"
)

func vacantSoon(t *testing.T, addr netip.AddrPort) bool {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	return PortIsVacant(ctx, addr)
}

// A socket that nobody reads is that of a paused process.
func TestAPortIsVacantOnlyOnceItsSocketIsClosed(t *testing.T) {
	exact.NeedsRealTime()
	addr := netip.MustParseAddrPort(testkit.ServerAddress())
	socket := testkit.Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr)))
	if vacantSoon(t, addr) {
		t.Error("the port of a paused process is vacant")
	}
	if _ = socket.Close(); !vacantSoon(t, addr) {
		t.Error("a closed port is not vacant")
	}
}

func TestAFirewallThatRejectsDoesNotMakeAPortVacant(t *testing.T) {
	exact.NeedsRealTime()
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("it needs a network namespace:", err)
	}
	if out, err := exec.CommandContext(t.Context(), "ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	const rules = "add table inet wall; add chain inet wall in { type filter hook input priority 0; }; add rule inet wall in th dport 8443 reject"
	if out, err := exec.CommandContext(t.Context(), "nft", rules).CombinedOutput(); err != nil {
		t.Skipf("it needs nftables: %v: %s", err, out)
	}
	for addr, want := range map[string]bool{"127.0.0.1:8443": false, "[::1]:8443": false, "127.0.0.1:8444": true, "[::1]:8444": true} {
		if got := vacantSoon(t, netip.MustParseAddrPort(addr)); got != want {
			t.Errorf("%s is vacant: %v", addr, got)
		}
	}
}
