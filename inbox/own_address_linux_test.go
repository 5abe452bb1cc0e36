package inbox

import (
	"cmp"
	"context"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// beOnOwnNetwork gives the test a namespace of its own. The addresses exist only there, and nothing is sent to them.
func beOnOwnNetwork(t *testing.T) {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("it needs a network namespace:", err)
	}
	setUp := exec.CommandContext(t.Context(), "ip", "-batch", "-")
	setUp.Stdin = strings.NewReader("link set lo up\nlink add wan type veth peer name far\nlink set wan up\nlink set far up\n" +
		"addr add 203.0.113.9/24 dev wan\naddr add 203.0.113.2/24 dev wan\naddr add 10.0.0.2/24 dev wan\naddr add 2001:db8::2/64 dev wan nodad\n")
	if out, err := setUp.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestAPeerWhoseOwnNameIsPrivateListensWhereItsPublicPeersCall(t *testing.T) {
	beOnOwnNetwork(t)
	hosts := map[string]string{"own": "10.0.0.2", "near": "10.0.0.3", "b": "203.0.113.3", "c": "203.0.113.4"}
	lookUp := func(_ context.Context, _, host string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr(cmp.Or(hosts[host], host))}, nil
	}
	for peers, want := range map[string]string{
		"own:1 b:1 c:1":      ":1",
		"own:1 near:1 c:1":   "own:1",
		"near:1 b:1 c:1":     "near:1",
		"10.0.0.2:1 b:1 c:1": "10.0.0.2:1",
	} {
		c := Config{Peers: strings.Fields(peers), Shards: 1}
		if got := c.listenAddressOfPeer(t.Context(), c.firstMap(), 0, lookUp); got != want {
			t.Errorf("the first of %s listens at %q, want %q", peers, got, want)
		}
	}
}

func TestAMachineThatMayListenAnywhereKnowsWhichPeerItIs(t *testing.T) {
	beOnOwnNetwork(t)
	for _, family := range []string{"ipv4", "ipv6"} {
		check(os.WriteFile("/proc/sys/net/"+family+"/ip_nonlocal_bind", []byte("1"), 0))
	}
	for _, peers := range [][]string{
		{"203.0.113.1:7402", "203.0.113.2:7402", "203.0.113.3:7402"},
		{"[2001:db8::1]:7402", "[2001:db8::2]:7402", "[2001:db8::3]:7402"},
	} {
		c := Config{Dir: t.TempDir(), Peers: peers}
		number, listener, err := c.listenAsPeer(t.Context(), c.machines())
		if check(err); number != 1 {
			t.Errorf("it takes itself for %s", peers[number])
		}
		check(listener.Close())
	}
}
