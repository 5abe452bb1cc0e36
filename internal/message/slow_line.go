package message

import (
	"sync/atomic"
	"time"
)

// Where a file fills a slow line, a handshake takes many seconds. To race each early, as a silent process deserves, would crowd the file out for good.

// noteWelcome is called with the lock held, at a connection's first welcome.
func (c *connection) noteWelcome() {
	pace := c.channel.linePace()
	if time.Since(c.monitor.opened) < pongPatience {
		pace.Store(lineIsQuick)
	} else {
		pace.CompareAndSwap(0, lineIsSlow)
	}
}

// A line is slow if the stream has been welcomed, but never quickly.
const lineIsQuick, lineIsSlow = 1, 2

func (ch *channel) linePace() *atomic.Int32 {
	if ch.parent != nil {
		return &ch.parent.line
	}
	return &ch.line
}

// sharesSlowLine is called with the lock held. It reports whether the stream has a transfer, on a slow line.
func (ch *channel) sharesSlowLine() bool {
	stream, own := ch.cargo.(*Stream)
	return ch.linePace().Load() == lineIsSlow && (!own || len(stream.transfers) > 0)
}
