package link

import (
	"math"
	"time"

	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/pace"
)

const (
	reportSize = 16
	maxWeight  = 63
	// These bits share two bytes with the run.
	partialBit, wideBit, busyBit, longestRun = 1 << 15, 1 << 14, 1 << 13, 1<<13 - 1
	// noAnswer is the wait of a packet that needs no report.
	noAnswer = pace.Unknown
)

// report is what every sealed packet says about the link, ahead of its cells.
type report struct {
	stamp   uint16 // the sender's clock
	largest uint32 // the highest counter received
	run     uint16 // how many counters just before it were received too
	// ranges are the earlier runs, as pairs of lengths: a gap, and the run before it (RFC 9000, section 19.3.1).
	ranges []byte
	// partial says that the ranges did not fit, so what the report leaves out may still have arrived.
	partial bool
	// wide says that large packets pass on most of the sender's links, and busy that it is short of CPU.
	wide, busy bool
	ackDelay   time.Duration // since largest arrived
	// wait is how long the report on this packet may wait for a ride.
	wait time.Duration
	// queue is the least queueing delay seen since the last report, or pace.Unknown.
	queue  time.Duration
	grants [classes]float64
	held   [classes]bool // the sender has more than its rate lets through
	weight int           // how many circuits have cells waiting
}

// A span of time takes one byte, on a logarithmic scale that reaches 13 s.
const spanUnit, spanSteps, noSpan = 2 * time.Millisecond, 20, 255

func encodeSpan(d time.Duration) byte {
	if d == pace.Unknown {
		return noSpan
	}
	return byte(min(math.Round(spanSteps*math.Log2(1+float64(d)/float64(spanUnit))), noSpan-1))
}

var spans = func() (table [noSpan + 1]time.Duration) {
	for n := range noSpan {
		table[n] = time.Duration((math.Exp2(float64(n)/spanSteps) - 1) * float64(spanUnit))
	}
	table[noSpan] = pace.Unknown
	return table
}()

// append appends the report to a packet, with a Ranges cell if it has any.
func (r *report) append(b []byte) []byte {
	run, flags := r.run, byte(min(r.weight, maxWeight))
	if r.partial {
		run |= partialBit
	}
	if r.wide {
		run |= wideBit
	}
	if r.busy {
		run |= busyBit
	}
	b = be.AppendUint16(be.AppendUint32(be.AppendUint16(b, r.stamp), r.largest), run)
	b = append(b, encodeSpan(r.ackDelay), encodeSpan(r.wait), encodeSpan(r.queue))
	for class, grant := range r.grants {
		b = be.AppendUint16(b, uint16(math.Float32bits(float32(grant))>>15))
		if r.held[class] {
			flags |= 0x80 >> class
		}
	}
	b = append(b, flags)
	if len(r.ranges) > 0 {
		b = append(cell.Header{Kind: cell.Ranges}.Append(b, len(r.ranges)), r.ranges...)
	}
	return b
}

// parseReport reads the start of a packet's text, and returns the cells that follow.
func parseReport(b []byte) (r report, cells []byte) {
	run, flags := be.Uint16(b[6:]), b[15]
	r = report{
		stamp: be.Uint16(b), largest: be.Uint32(b[2:]), run: run & longestRun, partial: run&partialBit != 0, wide: run&wideBit != 0, busy: run&busyBit != 0,

		ackDelay: max(spans[b[8]], 0), wait: spans[b[9]], queue: spans[b[10]], weight: max(int(flags&maxWeight), 1),
	}
	// A grant is a float32 without its sign and its last 15 bits. These are 256 B/s and 8 GiB/s.
	const least, most = 135 << 8, 160 << 8
	for class := range r.grants {
		bits := min(max(be.Uint16(b[11+2*class:]), least), most)
		r.grants[class] = float64(math.Float32frombits(uint32(bits) << 15))
		r.held[class] = flags&(0x80>>class) != 0
	}
	cells = b[reportSize:]
	if h, body, rest := cell.Cut(cells); h.Kind == cell.Ranges && len(body) >= rangeSize {
		r.ranges, cells = body[:min(len(body), maxRanges*rangeSize)], rest
	}
	return r, cells
}

// acks reports whether r covers a counter that lies so far behind its largest.
func (r *report) acks(behind uint64) bool {
	end := uint64(r.run)
	for rest := r.ranges; behind > end; rest = rest[rangeSize:] {
		if len(rest) < rangeSize || behind <= end+uint64(be.Uint16(rest)) {
			return false
		}
		end += uint64(be.Uint16(rest)) + uint64(be.Uint16(rest[2:]))
	}
	return true
}
