package link

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/pace"
)

// A packet's first byte is the protocol version, 2, and then its type.
const (
	typeHello = 0x20 + iota
	typeWelcome
	typeOpen
	typeSealed
	typeReset
	typeCookie
	// typeVersion answers a Hello of another version, with the one that is spoken here.
	typeVersion = 0x2f
)

const (
	prefixSize = 5              // type and link id
	clearSize  = prefixSize + 4 // and a sealed packet's counter
	reportSize = 17
	sealedSize = clearSize + reportSize + crypt.TagSize
	// MaxPacket is the largest UDP payload. With IPv6 it makes 1,280 bytes, which every path must carry.
	MaxPacket = sealedSize + cell.HeaderSize + cell.MaxBody
	// FullPacket is that size on the wire.
	FullPacket = MaxPacket + 28

	// A key seals this many packets, and then gives way to the next in its chain.
	phaseBits = 23
	stampUnit = 250 * time.Microsecond
	maxWeight = 63
)

var be = binary.BigEndian

// IsHello reports whether a packet asks for a new link.
func IsHello(packet []byte) bool { return len(packet) > 0 && packet[0] == typeHello }

func wireSize(peer netip.AddrPort, packet []byte) int {
	if peer.Addr().Is4() {
		return 28 + len(packet)
	}
	return 48 + len(packet)
}

func appendPrefix(packet []byte, kind byte, id uint32) []byte {
	return be.AppendUint32(append(packet, kind), id)
}

// expand returns the counter nearest to near that has the given low bits.
func expand(low uint32, near uint64) uint64 {
	return uint64(max(int64(near)+int64(int32(low-uint32(near))), 0))
}

// report is what every sealed packet says about the link, ahead of its cells.
type report struct {
	stamp    uint16 // the sender's clock
	largest  uint32 // the highest counter received
	earlier  uint32 // bit i: counter largest-1-i was received
	ackDelay uint8  // milliseconds since largest arrived
	// queue is the least queueing delay seen since the last report, or pace.Unknown.
	queue  time.Duration
	grants [classes]float64
	held   [classes]bool // the sender has more than its rate lets through
	weight int           // how many circuits have bulk waiting
}

// A queue takes one byte, on a logarithmic scale that reaches 13 s.
const queueUnit, queueSteps, noQueue = 2 * time.Millisecond, 20, 255

func (r *report) put(b []byte) {
	be.PutUint16(b, r.stamp)
	be.PutUint32(b[2:], r.largest)
	be.PutUint32(b[6:], r.earlier)
	b[10], b[11], b[16] = r.ackDelay, noQueue, byte(min(r.weight, maxWeight))
	if r.queue != pace.Unknown {
		b[11] = byte(min(math.Round(queueSteps*math.Log2(1+float64(r.queue)/float64(queueUnit))), noQueue-1))
	}
	for class, grant := range r.grants {
		be.PutUint16(b[12+2*class:], uint16(math.Float32bits(float32(grant))>>15))
		if r.held[class] {
			b[16] |= 0x80 >> class
		}
	}
}

func parseReport(b []byte) report {
	r := report{
		stamp: be.Uint16(b), largest: be.Uint32(b[2:]), earlier: be.Uint32(b[6:]),
		ackDelay: b[10], queue: pace.Unknown, weight: max(int(b[16]&maxWeight), 1),
	}
	if b[11] != noQueue {
		r.queue = time.Duration((math.Exp2(float64(b[11])/queueSteps) - 1) * float64(queueUnit))
	}
	// A grant is a float32 without its sign and its last 15 bits. These are 1 KiB/s and 8 GiB/s.
	const least, most = 137 << 8, 160 << 8
	for class := range r.grants {
		bits := min(max(be.Uint16(b[12+2*class:]), least), most)
		r.grants[class] = float64(math.Float32frombits(uint32(bits) << 15))
		r.held[class] = b[16]&(0x80>>class) != 0
	}
	return r
}

// acks reports whether r covers counter, given r.largest in full.
func (r *report) acks(counter, largest uint64) bool {
	return counter == largest || r.earlier>>(largest-counter-1)&1 != 0
}
