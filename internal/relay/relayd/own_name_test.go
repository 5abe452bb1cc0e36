package relayd

import (
	"net/netip"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestAPublicNameThatResolvesToLoopbackIsAProblem(t *testing.T) {
	for address, warns := range map[string]bool{"relay.example.org:443": true, "LocalHost:443": false, "127.0.1.1:443": false, "": false} {
		problems := addressProblems(Config{Address: address, Listen: ":443"}, netip.MustParseAddrPort("127.0.1.1:443"))
		if strings.Contains(strings.Join(problems, ""), "/etc/hosts") != warns {
			t.Errorf("%q has the problems %q", address, problems)
		}
	}
}

func TestARelayFindsItsAddressBesideLoopbackAndAResolverThatIgnoresIPv6(t *testing.T) {
	testkit.OddResolver(t, "127.0.1.1", "203.0.113.9")
	got, err := resolve(testkit.Context(t), "relay.test.:443")
	if got.String() != "203.0.113.9:443" {
		t.Errorf("it would publish %v: %v", got, err)
	}
}
