package route

import "encoding/binary"

// A frame is a header, the places of its sender and its recipient, and then items. Numbers are big-endian.
const (
	headerBytes     = 4*8 + 2
	itemHeaderBytes = 1 + 1 + 8 + 4
)

// name tells a session from all others. The machine that is earlier in the list draws first, and sends that alone
// as a hello. The other then draws second. When it sends first alone, it says that it has no such session.
type name struct{ first, second uint64 }

type header struct {
	name
	// sent and received count the bytes of the class's items: those before this frame, and those that have come the other way.
	sent, received uint64
}

func (h header) put(frame []byte) []byte {
	for i, number := range [...]uint64{h.first, h.second, h.sent, h.received} {
		binary.BigEndian.PutUint64(frame[8*i:], number)
	}
	return frame
}

func (h header) alone() []byte { return h.put(make([]byte, headerBytes)) }

func headerOf(frame []byte) header {
	number := binary.BigEndian.Uint64
	return header{name{number(frame), number(frame[8:])}, number(frame[16:]), number(frame[24:])}
}

func withEnds(frame []byte, sender, recipient int) []byte {
	frame[headerBytes-2], frame[headerBytes-1] = uint8(sender), uint8(recipient)
	return frame
}

func endsOf(frame []byte) (sender, recipient int) {
	return int(frame[headerBytes-2]), int(frame[headerBytes-1])
}

// The kinds of item. A machine skips those that it does not know.
const (
	kindClaims = iota + 1 // for each shard, the term in which the sender serves it, or 0
	kindNews
	kindCall
	kindFirmCall
	kindCancel
	kindAnswer
	kindNotHere
	kindQuestion // the numbers of some of the recipient's calls
	kindWanted   // for each of those, a byte that is 1 if its caller still waits
)

type item struct {
	kind, shard uint8
	call        uint64
	body        []byte
}

func (i item) appendTo(frame []byte) []byte {
	frame = binary.BigEndian.AppendUint64(append(frame, i.kind, i.shard), i.call)
	return append(binary.BigEndian.AppendUint32(frame, uint32(len(i.body))), i.body...)
}

func cutItem(items []byte) (_ item, rest []byte, whole bool) {
	if len(items) < itemHeaderBytes {
		return item{}, nil, false
	}
	size, rest := uint64(binary.BigEndian.Uint32(items[10:])), items[itemHeaderBytes:]
	if size > uint64(len(rest)) {
		return item{}, nil, false
	}
	return item{items[0], items[1], binary.BigEndian.Uint64(items[2:]), rest[:size:size]}, rest[size:], true
}
