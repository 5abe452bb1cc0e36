package inbox

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// The addresses exist only in a namespace of the test's own, and nothing is sent to them.
func TestAMachineThatMayListenAnywhereKnowsWhichPeerItIs(t *testing.T) {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("it needs a network namespace:", err)
	}
	setUp := exec.CommandContext(t.Context(), "ip", "-batch", "-")
	setUp.Stdin = strings.NewReader("link set lo up\nlink add wan type veth peer name far\nlink set wan up\nlink set far up\n" +
		"addr add 203.0.113.9/24 dev wan\naddr add 203.0.113.2/24 dev wan\naddr add 2001:db8::2/64 dev wan nodad\n")
	if out, err := setUp.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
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
