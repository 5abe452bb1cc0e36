package inbox

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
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

func TestAPeerListensWhereItsNameHasMoved(t *testing.T) {
	t.Parallel()
	old, moved := testkit.ServerAddress(), testkit.ServerAddress()
	listener := newPeerListener(must(net.Listen("tcp", old)))
	defer listener.Close()
	accepted := make(chan net.Conn)
	go func() { accepted <- must(listener.Accept()) }()
	_, port, _ := net.SplitHostPort(moved)
	resolveTo := func(found ...netip.Addr) {
		listener.moveTo("in1.test:"+port, func(context.Context, string, string) ([]netip.Addr, error) { return found, nil })
	}
	if resolveTo(); listener.trouble() != nil || listener.Addr().String() != old {
		t.Errorf("while its name does not resolve, it is at %v: %v", listener.Addr(), listener.trouble())
	}
	taken := must(net.Listen("tcp", moved))
	if resolveTo(netip.MustParseAddrPort(moved).Addr()); listener.trouble() == nil {
		t.Error("it does not say that it cannot follow")
	}
	check(taken.Close())
	resolveTo(netip.MustParseAddrPort(moved).Addr())
	defer must(net.Dial("tcp", moved)).Close()
	check(errors.Join((<-accepted).Close(), listener.trouble(), must(net.Listen("tcp", old)).Close()))
}

func TestPeersWithZonesKeepEachShardInAllThree(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(Init(dir, InitOptions{Peers: strings.Fields("a=East b=east c=west d=west e=north f:9=north")}))
	c := settingsIn(dir)
	m := c.machines()
	for _, s := range m.Seats {
		if zones := map[string]bool{m.Machines[s[0]].Zone: true, m.Machines[s[1]].Zone: true, m.Machines[s[2]].Zone: true}; len(zones) != 3 {
			t.Errorf("a shard is in %v", zones)
		}
	}
	if len(m.Seats) != 24 || c.Address != "a:7400" {
		t.Errorf("it has %d shards, at %s", len(m.Seats), c.Address)
	}
	check(errors.Join(c.prepareStoreDir(), c.keepPeer(0)))
	c.Peers[1] = "b:7402=west"
	if _, err := c.possiblePeers(c.firstMap()); err == nil || !strings.Contains(err.Error(), "peer zone") {
		t.Errorf("an edit that would move the first seats gave %v", err)
	}
	for peers, want := range map[string]string{"a=x b=x c=y": "two zones", "a=x b=y c": "only some", "a=x b=y c=z!": "not a zone", "a=x a=y c=z": "twice"} {
		if _, err := Init(t.TempDir(), InitOptions{Peers: strings.Fields(peers)}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", peers, err, want)
		}
	}
}
