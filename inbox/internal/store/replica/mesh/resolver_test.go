package mesh

import (
	"net"
	"testing"

	"lanternpost/internal/testkit"
)

func TestMachinesLinkBesideAResolverThatIgnoresIPv6(t *testing.T) {
	a, b, _ := pair()
	host, port, _ := net.SplitHostPort(b.addresses[1])
	testkit.OddResolver(t, host)
	a.addresses[1] = "second.test.:" + port
	first, _ := run(t, a)
	run(t, b)
	testkit.Eventually(t, "a link", func() bool { return first.Trouble(1) == nil })
}
