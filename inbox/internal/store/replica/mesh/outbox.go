package mesh

import (
	"sync"

	"lanternpost/internal/base/deque"
)

const (
	// A channel takes no message while it holds channelBytes. A link takes none beyond linkBytes, but one
	// that fits a chunk always has room in a channel that holds less than that.
	channelBytes = 16 << 20
	linkBytes    = 256 << 20
	overhead     = 64
	// bulkShare gives bulk one chunk in so many, when there is always something else to send.
	bulkShare = 8
)

// outbox gives channels a chunk's worth each in turn, in however many messages.
type outbox struct {
	filled chan struct{}

	mu         sync.Mutex
	lines      map[Channel]*line
	chat, bulk deque.Deque[*line] // those that have messages
	bytes      int
	turns      int
}

type line struct {
	channel     Channel
	messages    deque.Deque[outgoing]
	sent, bytes int // of the first message, and of all
	inTurn      int // the bytes that it has sent since it last gave way
}

// outgoing is a message in two parts, so that several can share a body.
type outgoing struct{ head, body []byte }

func (m outgoing) size() int { return len(m.head) + len(m.body) }

func (m outgoing) appendPart(b []byte, from, to int) []byte {
	split := len(m.head)
	return append(append(b, m.head[min(from, split):min(to, split)]...), m.body[max(from, split)-split:max(to, split)-split]...)
}

func newOutbox() *outbox { return &outbox{filled: make(chan struct{}, 1), lines: map[Channel]*line{}} }

func (o *outbox) turnsOf(l *line) *deque.Deque[*line] {
	if l.channel.Bulk {
		return &o.bulk
	}
	return &o.chat
}

func (o *outbox) add(channel Channel, head []byte, body ...byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	message := outgoing{head, body}
	l, cost := o.lines[channel], overhead+message.size()
	if l == nil {
		l = &line{channel: channel}
		o.lines[channel] = l
	}
	if message.size() == 0 || message.size() > MaxMessage || l.bytes >= channelBytes || o.bytes+cost > linkBytes && l.bytes+cost > chunkBytes {
		return
	}
	if l.messages.Len() == 0 {
		o.turnsOf(l).Push(l)
	}
	l.messages.Push(message)
	l.bytes, o.bytes = l.bytes+cost, o.bytes+cost
	select {
	case o.filled <- struct{}{}:
	default:
	}
}

func (o *outbox) holds(channel Channel) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	l := o.lines[channel]
	return l != nil && l.messages.Len() > 0
}

// fill appends chunks while b has room for one more.
func (o *outbox) fill(b []byte) []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	for cap(b)-len(b) >= headerBytes+chunkBytes && o.chat.Len()+o.bulk.Len() > 0 {
		next := &o.chat
		if o.turns++; o.chat.Len() == 0 || o.bulk.Len() > 0 && o.turns%bulkShare == 0 {
			next = &o.bulk
		}
		l := *next.At(0)
		rest := l.messages.At(0).size() - l.sent
		b = l.messages.At(0).appendPart(appendHeader(b, l.channel, rest), l.sent, l.sent+min(rest, chunkBytes))
		if l.sent += chunkBytes; rest <= chunkBytes {
			cost := overhead + l.messages.Pop().size()
			l.sent, l.bytes, o.bytes = 0, l.bytes-cost, o.bytes-cost
		}
		if l.inTurn += min(rest, chunkBytes); l.inTurn >= chunkBytes || l.messages.Len() == 0 {
			if next.Pop().inTurn = 0; l.messages.Len() > 0 {
				next.Push(l)
			}
		}
	}
	return b
}
