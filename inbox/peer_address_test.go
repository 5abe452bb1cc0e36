package inbox

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"testing"
)

func TestAPeerWhoseOwnNameIsLoopbackListensWhereTheOthersReachIt(t *testing.T) {
	t.Parallel()
	hosts := map[string]string{"debian": "127.0.1.1", "six": "::1", "localhost": "127.0.0.1", "127.0.0.1": "127.0.0.1", "b": "192.0.2.2", "c": "192.0.2.3"}
	lookUp := func(_ context.Context, _, host string) ([]netip.Addr, error) {
		if hosts[host] == "" {
			return nil, errors.New("no such host")
		}
		return []netip.Addr{netip.MustParseAddr(hosts[host])}, nil
	}
	for peers, want := range map[string]string{
		"debian:1 b:1 c:1":           ":1",
		"six:1 b:1 c:1":              ":1",
		"debian:1 unknown:1 other:1": ":1",
		"debian:1 six:1 localhost:1": "debian:1",
		"localhost:1 b:1 c:1":        "localhost:1",
		"127.0.0.1:1 b:1 c:1":        "127.0.0.1:1",
		"b:1 debian:1 c:1":           "b:1",
		"unknown:1 debian:1 c:1":     "unknown:1",
	} {
		c := Config{Peers: strings.Fields(peers), Shards: 1}
		if got := c.listenAddressOfPeer(t.Context(), c.firstMap(), 0, lookUp); got != want {
			t.Errorf("the first of %s listens at %q, want %q", peers, got, want)
		}
	}
}
