package bundle

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"
)

// A bundle is a header and then records. A record is a port, a stride and a length, of two bytes
// each, and then that many bytes: a labelled datagram, or a train of them of which only the last may be shorter.
const (
	headerSize       = 24
	recordHeaderSize = 6
	maxBundle        = 56 << 10
	maxTrain         = 64 // the kernel's limit
)

type header struct {
	life   uint64        // tells one start of the sender from another
	sent   time.Duration // by the sender's clock
	before int64         // datagrams in this life's earlier bundles to the same machine
}

func (h header) put(bundle []byte) {
	binary.BigEndian.PutUint64(bundle, h.life)
	binary.BigEndian.PutUint64(bundle[8:], uint64(h.sent))
	binary.BigEndian.PutUint64(bundle[16:], uint64(h.before))
}

// train is datagrams that pass the kernel in one message. Most have only one.
type train struct {
	port   uint16 // of the host: the sender's on the way in, and the receiver's after that
	stride int
	data   []byte
}

func (t train) datagrams() iter.Seq[[]byte] { return slices.Chunk(t.data, t.stride) }

func (t train) count() int { return (len(t.data) + t.stride - 1) / t.stride }

func (t train) valid() bool {
	if t.port == packetPort {
		return t.stride == len(t.data) && t.stride > LabelSize && t.stride <= packetMTU+LabelSize
	}
	return t.stride >= LabelSize && t.stride <= min(MaxLabelled, len(t.data)) && t.count() <= maxTrain && (len(t.data)-1)%t.stride+1 >= LabelSize
}

func (t train) appendRecord(bundle []byte) []byte {
	for _, field := range [...]uint16{t.port, uint16(t.stride), uint16(len(t.data))} {
		bundle = binary.BigEndian.AppendUint16(bundle, field)
	}
	return append(bundle, t.data...)
}

// parse appends a bundle's trains, which share its memory, or none if any part of it is malformed.
func parse(bundle []byte, trains []train) (_ header, _ []train, ok bool) {
	if len(bundle) < headerSize || len(bundle) > maxBundle {
		return header{}, trains, false
	}
	had := len(trains)
	for rest := bundle[headerSize:]; len(rest) > 0; {
		if len(rest) < recordHeaderSize {
			return header{}, trains[:had], false
		}
		end := recordHeaderSize + int(binary.BigEndian.Uint16(rest[4:]))
		t := train{binary.BigEndian.Uint16(rest), int(binary.BigEndian.Uint16(rest[2:])), rest[recordHeaderSize:min(end, len(rest))]}
		if end > len(rest) || !t.valid() {
			return header{}, trains[:had], false
		}
		trains, rest = append(trains, t), rest[end:]
	}
	return header{binary.BigEndian.Uint64(bundle), time.Duration(binary.BigEndian.Uint64(bundle[8:])), int64(binary.BigEndian.Uint64(bundle[16:]))}, trains, true
}
