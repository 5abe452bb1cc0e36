package netem

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"time"
)

// turnsAhead is how many of a connection's turns on the line its receive buffer holds.
const turnsAhead = 8

// readAhead stands for a kernel, which goes on receiving between two reads. Without it, every pause of a reader would idle the line.
type readAhead struct {
	booked chan crossing
	err    error    // that ended it, once booked is closed
	next   crossing // what the reader has yet to take of the oldest
}

// crossing is some bytes, and when they are across the line.
type crossing struct {
	data []byte
	due  time.Duration
}

func (c *conn) Read(b []byte) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	} else if c.ahead != nil {
		if n, err = c.takeCrossed(b); n > 0 || err != nil {
			return n, err
		}
	}
	if n, err = c.Conn.Read(b); n == 0 {
		return 0, err
	}
	taken, due, err := c.book(n, &c.readDeadline)
	if taken < n || n > burstBytes && c.link.Down.duration(n) >= streamTurn/4 { // it may be filling the line by itself
		c.ahead = &readAhead{booked: make(chan crossing, turnsAhead)}
		go c.receive(c.ahead, bytes.Clone(b[taken:n]))
	}
	if taken == 0 {
		return 0, err
	}
	_ = c.sleepUntil(due, &c.readDeadline) // the next read meets that
	return taken, nil
}

// book waits for one turn on the line, and returns how many of so many bytes that carries, and by when.
func (c *conn) book(size int, deadline *atomic.Int64) (taken int, when time.Duration, err error) {
	for err == nil {
		if taken, when = c.reserve(down, c.link.now()-timerSlack, size); taken > 0 {
			break
		}
		err = c.sleepUntil(when, deadline)
	}
	return taken, when, err
}

// receive books the line for waiting, and for what follows it, until the sender has little more to say.
func (c *conn) receive(a *readAhead, waiting []byte) {
	defer close(a.booked)
	for more := true; more || len(waiting) > 0; {
		if len(waiting) == 0 {
			waiting = make([]byte, pieceBytes)
			n, err := c.Conn.Read(waiting)
			if waiting, more = waiting[:n], n > burstBytes && err == nil; !errors.Is(err, os.ErrDeadlineExceeded) {
				a.err = err
			}
			continue
		}
		taken, due, _ := c.book(len(waiting), new(atomic.Int64))
		for sent := false; !sent; {
			if c.closed.Load() {
				return
			}
			select {
			case a.booked <- crossing{waiting[:taken], due}:
				sent, waiting = true, waiting[taken:]
			case <-time.After(cutPoll):
			}
		}
	}
}

// takeCrossed waits for the first byte only. It returns neither bytes nor an error once the reading ahead is over.
func (c *conn) takeCrossed(b []byte) (n int, _ error) {
	for a := c.ahead; n < len(b); {
		if n == 0 {
			if err := c.sleepUntil(a.next.due, &c.readDeadline); err != nil {
				return 0, err
			}
		} else if a.next.due > c.link.now() || len(a.next.data)+len(a.booked) == 0 {
			break
		}
		if len(a.next.data) > 0 {
			copied := copy(b[n:], a.next.data)
			n, a.next.data = n+copied, a.next.data[copied:]
			continue
		}
		var open bool
		select {
		case a.next, open = <-a.booked:
			if !open {
				c.ahead = nil
				return n, a.err
			}
		case <-time.After(cutPoll):
		}
	}
	return n, nil
}
