package link

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/transport/cell"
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
	// MaxPacket is the largest UDP payload. With IPv4 it makes 1,420 bytes.
	MaxPacket = sealedSize + cell.HeaderSize + cell.MaxBody
	// FullPacket is that size on the wire.
	FullPacket = MaxPacket + 28

	// A key seals this many packets, and then gives way to the next in its chain.
	phaseBits = 23
	stampUnit = 250 * time.Microsecond
	noQueue   = math.MaxUint8
	maxWeight = 63
)

var be = binary.BigEndian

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
	queue    uint8  // the least queueing delay seen since the last report, in milliseconds
	grants   [lanes]float64
	held     [lanes]bool // the sender has more than its grant lets through
	thrifty  bool        // the sender is short of CPU, and wants its bulk in bursts
	weight   int         // how many circuits have bulk waiting
}

func (r *report) put(b []byte) {
	be.PutUint16(b, r.stamp)
	be.PutUint32(b[2:], r.largest)
	be.PutUint32(b[6:], r.earlier)
	b[10], b[11], b[16] = r.ackDelay, r.queue, byte(min(r.weight, maxWeight))
	for lane := range lanes {
		be.PutUint16(b[12+2*lane:], uint16(math.Float32bits(float32(r.grants[lane]))>>15))
		if r.held[lane] {
			b[16] |= 0x80 >> lane
		}
	}
	if b[15] &^= 1; r.thrifty {
		b[15] |= 1
	}
}

func parseReport(b []byte) report {
	r := report{
		stamp: be.Uint16(b), largest: be.Uint32(b[2:]), earlier: be.Uint32(b[6:]),
		ackDelay: b[10], queue: b[11], weight: max(int(b[16]&maxWeight), 1), thrifty: b[15]&1 != 0,
	}
	// A grant is a float32 without its sign and its last 15 bits. These are 1 KiB/s and 8 GiB/s.
	const least, most = 137 << 8, 160 << 8
	for lane := range lanes {
		bits := min(max(be.Uint16(b[12+2*lane:]), least), most)
		r.grants[lane] = float64(math.Float32frombits(uint32(bits) << 15))
		r.held[lane] = b[16]&(0x80>>lane) != 0
	}
	return r
}

// acks reports whether r covers counter, given r.largest in full.
func (r *report) acks(counter, largest uint64) bool {
	return counter == largest || r.earlier>>(largest-counter-1)&1 != 0
}
