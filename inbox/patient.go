package inbox

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"
)

const (
	// stallTimeout is how long a large frame may stand still, in either direction. An exit takes
	// data in steps of hundreds of kilobytes, however slowly its client does.
	stallTimeout = 8 * time.Minute
	// writeRetry is how often a write looks for room. The kernel wakes it only once there is plenty.
	writeRetry = 30 * time.Second
)

// patientConn has deadlines that count only the time in which no byte moves. It lies beneath TLS,
// whose records arrive whole, and which cannot go on after a write has timed out.
type patientConn struct {
	net.Conn
	beforeRead func()
	onRead     func(size int)
	patience   atomic.Int64              // of a read, or 0 for no limit
	retry      atomic.Pointer[time.Time] // the deadline of writes
}

// expectWithin sets the longest silence that later reads allow, or with 0 lifts the limit.
func (c *patientConn) expectWithin(silence time.Duration) {
	if c.patience.Store(int64(silence)); silence == 0 {
		_ = c.SetReadDeadline(time.Time{}) // it fails only once reads do
	}
}

func (c *patientConn) Read(p []byte) (int, error) {
	c.beforeRead()
	if silence := time.Duration(c.patience.Load()); silence != 0 {
		_ = c.SetReadDeadline(time.Now().Add(silence))
	}
	n, err := c.Conn.Read(p)
	c.onRead(n)
	return n, err
}

// retryAt moves the deadline of writes only if it is near, since that costs as much as sealing a record.
func (c *patientConn) retryAt() time.Time {
	retry := c.retry.Load()
	if retry == nil || time.Until(*retry) < writeRetry/2 {
		retry = new(time.Now().Add(writeRetry))
		c.retry.Store(retry)
		_ = c.SetWriteDeadline(*retry)
	}
	return *retry
}

func (c *patientConn) Write(p []byte) (written int, _ error) {
	for moved := time.Now(); ; {
		retry := c.retryAt()
		n, err := c.Conn.Write(p[written:])
		if written += n; n > 0 {
			moved = time.Now()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(retry) || time.Since(moved) >= stallTimeout {
			return written, err
		}
	}
}
