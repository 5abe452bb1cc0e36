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
	crossed chan []byte
	err     error  // that ended it, once crossed is closed
	rest    []byte // the reader's, of the last piece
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
	taken, err := c.cross(n, &c.readDeadline)
	if taken < n {
		c.ahead = &readAhead{crossed: make(chan []byte, turnsAhead)}
		go c.receive(c.ahead, bytes.Clone(b[taken:n]))
	}
	if taken > 0 {
		return taken, nil
	}
	return 0, err
}

// cross waits for one turn on the line, and returns how many of so many bytes it has carried.
func (c *conn) cross(size int, deadline *atomic.Int64) (taken int, err error) {
	for taken == 0 && err == nil {
		var when time.Duration
		taken, when = c.link.reserve(down, c.peer, c.link.now()-timerSlack, size)
		err = c.sleepUntil(when, deadline)
	}
	return taken, err
}

// receive carries waiting, and what follows it, across the line until the sender falls behind.
func (c *conn) receive(a *readAhead, waiting []byte) {
	defer close(a.crossed)
	for more := true; len(waiting) > 0; {
		taken, err := c.cross(len(waiting), new(atomic.Int64))
		if err != nil {
			return // it is closed
		}
		for piece := waiting[:taken]; piece != nil && !c.closed.Load(); {
			select {
			case a.crossed <- piece:
				piece = nil
			case <-time.After(cutPoll):
			}
		}
		if waiting = waiting[taken:]; len(waiting) == 0 && more {
			waiting = make([]byte, pieceBytes)
			n, err := c.Conn.Read(waiting)
			if waiting, more = waiting[:n], n >= burstBytes && err == nil; !errors.Is(err, os.ErrDeadlineExceeded) {
				a.err = err
			}
		}
	}
}

// takeCrossed waits for the first byte only. It returns neither bytes nor an error once the reading ahead is over.
func (c *conn) takeCrossed(b []byte) (n int, _ error) {
	for a := c.ahead; n < len(b) && (n == 0 || len(a.rest)+len(a.crossed) > 0); {
		if len(a.rest) > 0 {
			copied := copy(b[n:], a.rest)
			n, a.rest = n+copied, a.rest[copied:]
			continue
		} else if err := c.sleepUntil(0, &c.readDeadline); err != nil && n == 0 {
			return 0, err
		}
		var open bool
		select {
		case a.rest, open = <-a.crossed:
			if !open {
				c.ahead = nil
				return n, a.err
			}
		case <-time.After(cutPoll):
		}
	}
	return n, nil
}
