package bundle

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// With Config.TCP, each machine has a second address, and the switches carry the IP packets between those.
const (
	// TCPDelay is how long such a packet takes. A switch holds one that comes sooner, so that TCP sees a steady round trip.
	TCPDelay = 25 * time.Millisecond

	packetPort = 0 // marks a train as one IP packet
	packetMTU  = 5000
	ipHeader   = 20
)

// TCPAddresses holds the machines' second addresses.
var TCPAddresses = netip.MustParsePrefix("10.254.0.0/16")

// TCPAddr returns a machine's second address.
func TCPAddr(machine int) netip.Addr {
	addr := TCPAddresses.Addr().As4()
	binary.BigEndian.PutUint16(addr[2:], uint16(machine+1))
	return netip.AddrFrom4(addr)
}

// machineFor returns the machine that an IP packet is for, or -1.
func (c Config) machineFor(packet []byte) int {
	const version, ports = 4, 4
	if len(packet) < ipHeader+ports || packet[0]>>4 != version || !TCPAddresses.Contains(netip.AddrFrom4([4]byte(packet[16:]))) {
		return -1
	}
	if machine := int(binary.BigEndian.Uint16(packet[18:])) - 1; machine < len(c.Machines) {
		return machine
	}
	return -1
}

// takePacket queues an IP packet, whose array must have room for a label.
func (g *gatherer) takePacket(now time.Duration, to netip.Addr, packet []byte) {
	labelled := Label{Peer: netip.AddrPortFrom(g.own, packetPort), At: now + TCPDelay}.Append(packet)
	g.enqueue(now, laneOf(g.routes[to], binary.BigEndian.Uint32(packet[ipHeader:])), train{packetPort, len(labelled), labelled}, now+TCPDelay)
}

// holder keeps IP packets until they are due.
type holder struct {
	held []heldPacket
	free [][]byte
}

type heldPacket struct {
	due  time.Duration
	data []byte
}

// keep takes the IP packets among trains, and appends the rest to others.
func (h *holder) keep(trains, others []train) []train {
	for _, t := range trains {
		if t.port != packetPort {
			others = append(others, t)
			continue
		}
		var buffer []byte
		if n := len(h.free); n > 0 {
			buffer, h.free = h.free[n-1], h.free[:n-1]
		}
		packet, label := cutLabel(t.data)
		h.held = append(h.held, heldPacket{label.due(), append(buffer[:0], packet...)})
	}
	return others
}

// release hands over the packets that are due, in the order in which they came.
func (h *holder) release(now time.Duration, write func([]byte)) {
	left := h.held[:0]
	for _, p := range h.held {
		if p.due > now {
			left = append(left, p)
			continue
		}
		write(p.data)
		h.free = append(h.free, p.data)
	}
	h.held = left
}
