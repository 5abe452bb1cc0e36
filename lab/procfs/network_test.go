package procfs

import (
	"maps"
	"testing"
)

func TestDropsAreNamedByPlace(t *testing.T) {
	files := map[string]string{
		"/proc/net/dev":          " face |bytes packets\n  tun0: 900 30 0 2 0 0 0 0 800 20 1 4 0 0 0 0\n",
		"/proc/net/snmp":         "Ip: InDiscards OutDiscards\nIp: 0 6\nUdp: InErrors RcvbufErrors SndbufErrors\nUdp: 9 9 0\n",
		"/proc/net/softnet_stat": "00000005 0000000a 0\n00000005 00000001 0\n",
		"/proc/net/udp":          "1: 00000000:2710 0:0 07 0:0 0:0 0 0 0 55 2 0 7\n2: 00000000:6F37 0:0 07 0:0 0:0 0 0 0 56 2 0 2\n",
	}
	got := parseNetwork(func(path string) string { return files[path] }, []uint16{10000}).Since(Network{Drops: map[string]int64{"ip out": 1}})
	want := map[string]int64{"tun0 in": 2, "tun0 out": 5, "ip out": 5, "sockets in": 9, "relay sockets in": 7, "backlog in": 11}
	if !maps.Equal(got.Drops, want) || got.Packets["tun0"] != (Packets{Out: 20, In: 30}) {
		t.Errorf("got %v", got)
	}
}
