package relay

import (
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/exact"
)

// The addresses exist only in a namespace of the test's own, and nothing is sent to them.
func TestExitKnowsItsMachineUnderAnyZoneOrRoute(t *testing.T) {
	exact.NeedsRealTime()
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("it needs a network namespace:", err)
	}
	setUp := exec.CommandContext(t.Context(), "ip", "-batch", "-")
	setUp.Stdin = strings.NewReader(`link set lo up
link add wan type veth peer name far
link set wan up
link set far up
addr add 2001:db8:7::5/64 dev wan nodad
addr add 203.0.113.5/24 dev wan
route add local 198.51.100.0/24 dev lo
route add local 2001:db8:8::/64 dev lo
route add 192.0.2.0/24 dev lo
route add local 203.0.113.80 dev lo table 80
route add local 203.0.113.81 dev lo table 81
rule add ipproto tcp dport 80 lookup 80
rule add ipproto tcp dport 81 lookup 81
`)
	if out, err := setUp.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	testkit.Eventually(t, "the kernel, which routes a new IPv6 address in the background", func() bool {
		own, _ := exec.CommandContext(t.Context(), "ip", "route", "get", "2001:db8:7::5").Output()
		return strings.HasPrefix(string(own), "local ")
	})
	r := &Relay{config: Config{Directory: directory.Fixed(&consensus.Document{Destinations: []string{"*:80"}})}}
	for host, allowed := range map[string]bool{
		"203.0.113.6": true, "[2001:db8:7::6]": true,
		"203.0.113.5": false, "[2001:db8:7::5]": false, "[2001:db8:7::5%1]": false, "[::ffff:203.0.113.5%lo]": false,
		"198.51.100.9": false, "[2001:db8:8::9]": false, "[2001:db8:8::9%wan]": false, "192.0.2.1": false,
		"203.0.113.80": false, "203.0.113.81": true,
	} {
		if err := r.checkAddress(host+":80")("tcp", host+":80", nil); (err == nil) != allowed {
			t.Errorf("%s: %v", host, err)
		}
	}
}
