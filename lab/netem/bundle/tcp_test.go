package bundle

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func ipPacket(to netip.Addr, size int) []byte {
	packet := bytes.Repeat([]byte{0x45}, size)
	copy(packet[16:], to.AsSlice())
	return packet
}

func TestIPPacketsShareABundleAndComeOutInOrderWhenDue(t *testing.T) {
	cfg := Config{Machines: machines, TCP: true}
	var bundles, written [][]byte
	g := newGatherer(cfg, func(_ netip.Addr, bundle []byte) { bundles = append(bundles, slices.Clone(bundle)) })
	packets := [][]byte{ipPacket(TCPAddr(1), packetMTU), ipPacket(TCPAddr(1), 52)}
	for i, packet := range packets {
		g.takePacket(time.Duration(i), machines[cfg.machineFor(packet)], slices.Clone(packet))
	}
	g.take(0, labelled(Label{Peer: netip.AddrPortFrom(machines[1], 9), At: 8 * time.Millisecond}, 100))
	if g.flush(sparingGather - 1); len(bundles) != 0 {
		t.Fatal("a bundle left at once")
	}
	if g.flush(sparingGather); len(bundles) != 1 {
		t.Fatalf("%d bundles left", len(bundles))
	}

	const ahead = time.Hour
	var h holder
	if others := h.keep(newUnpacker(cfg).open(ahead+sparingGather, machines[0], bundles[0], nil), nil); len(others) != 1 || others[0].port != 9 {
		t.Fatalf("the datagrams are %v", others)
	}
	write := func(packet []byte) { written = append(written, slices.Clone(packet)) }
	if h.release(ahead+TCPDelay-1, write); len(written) != 0 {
		t.Fatal("a packet came early")
	}
	if h.release(ahead+TCPDelay+1, write); !slices.EqualFunc(written, packets, bytes.Equal) {
		t.Fatalf("%d packets came, or they were changed", len(written))
	}
}

func TestIPPacketsForNoMachineAreDropped(t *testing.T) {
	for _, packet := range [][]byte{ipPacket(TCPAddr(2), 52), ipPacket(TCPAddr(-1), 52), ipPacket(machines[1], 52), ipPacket(TCPAddr(1), 21), make([]byte, 52)} {
		if machine := (Config{Machines: machines}).machineFor(packet); machine >= 0 {
			t.Errorf("%x would go to machine %d", packet, machine)
		}
	}
}
