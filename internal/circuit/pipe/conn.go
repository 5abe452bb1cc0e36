package pipe

import (
	"cmp"
	"context"
	"io"
	"net"
	"os"
	"time"

	"lanternpost/internal/base/clock"
)

// wait blocks until ready, under the lock.
func (p *Pipe) wait(w *waiters, ready func() bool) error {
	for {
		switch {
		case p.closedAt != 0:
			return net.ErrClosed
		case p.endpoint.Now() >= w.deadline:
			return os.ErrDeadlineExceeded
		case ready():
			return nil
		}
		w.Wait()
	}
}

// AwaitReading blocks as Read does, until ready. The caller holds the lock.
func (p *Pipe) AwaitReading(ready func() bool) error { return p.wait(&p.reading, ready) }

// AwaitWriting blocks as Write does, until ready. The caller holds the lock.
func (p *Pipe) AwaitWriting(ready func() bool) error { return p.wait(&p.writing, ready) }

// Rouse has all who are blocked look again. The caller holds the lock.
func (p *Pipe) Rouse() {
	p.reading.Broadcast()
	p.writing.Broadcast()
}

// Read implements net.Conn. It returns io.EOF only if the peer ended its
// direction and all of it has arrived.
func (p *Pipe) Read(b []byte) (int, error) {
	p.endpoint.Lock()
	defer p.endpoint.Unlock()
	if err := p.wait(&p.reading, p.Readable); err != nil {
		return 0, err
	}
	return p.ReadLocked(b)
}

// ReadLocked is Read for a caller that holds the lock and has checked Readable.
func (p *Pipe) ReadLocked(b []byte) (int, error) {
	switch {
	case p.closedAt != 0:
		return 0, net.ErrClosed
	case p.Stream.Readable() > 0:
		defer p.Refill()
		return p.Stream.Read(p.endpoint.Now(), b), nil
	case p.Stream.Arrived():
		return 0, io.EOF
	}
	return 0, p.err
}

// Write implements net.Conn. Its return is no receipt. Other goroutines' bytes never come between its own.
func (p *Pipe) Write(b []byte) (n int, err error) {
	p.endpoint.Lock()
	defer p.endpoint.Unlock()
	if len(b) == 0 {
		return 0, nil
	}
	switch err := p.wait(&p.writing, func() bool { return !p.inWrite || p.writeClosed }); {
	case err != nil:
		return 0, err
	case p.writeClosed:
		return 0, cmp.Or(p.err, io.ErrClosedPipe)
	}
	p.inWrite = true
	defer p.endWrite()
	for n < len(b) {
		if err := p.awaitRoom(); err != nil {
			return n, err
		}
		n += p.Stream.Write(p.endpoint.Now(), b[n:])
		p.Update()
	}
	return n, nil
}

// endWrite passes the turn on, and carries out a CloseWrite that came meanwhile.
func (p *Pipe) endWrite() {
	p.inWrite = false
	p.writing.Broadcast()
	if p.writeClosed {
		p.closeWrite()
	}
}

// awaitRoom blocks until the stream takes bytes.
func (p *Pipe) awaitRoom() error {
	err := p.wait(&p.writing, func() bool { return p.err != nil || p.Stream.Writable() > 0 })
	return cmp.Or(err, p.err)
}

// WriteRoom returns how many bytes the stream takes now, or why it never will. The caller holds the lock.
func (p *Pipe) WriteRoom() (int, error) {
	switch {
	case p.closedAt != 0:
		return 0, net.ErrClosed
	case p.err != nil:
		return 0, p.err
	}
	return p.Stream.Writable(), nil
}

// AwaitBegun blocks until the peer's first cell has come.
func (p *Pipe) AwaitBegun(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() {
		p.endpoint.Lock()
		defer p.endpoint.Unlock()
		p.reading.Broadcast()
	})()
	p.endpoint.Lock()
	defer p.endpoint.Unlock()
	for !p.Stream.Begun() {
		switch {
		case p.closedAt != 0:
			return net.ErrClosed
		case p.err != nil:
			return p.err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		}
		p.reading.Wait()
	}
	return nil
}

// CloseWrite ends this direction after what has been written, and after a Write that is under way.
func (p *Pipe) CloseWrite() error {
	p.endpoint.Lock()
	defer p.endpoint.Unlock()
	p.closeWrite()
	return p.Outcome()
}

func (p *Pipe) closeWrite() {
	p.writeClosed = true
	if p.err == nil && !p.cut && (!p.inWrite || p.closedAt != 0) {
		p.Stream.CloseWrite()
	}
	p.wakeWriter()
	p.Update()
}

// Close implements net.Conn. What has been written is still delivered, while the peer answers.
func (p *Pipe) Close() error {
	p.endpoint.Lock()
	defer p.endpoint.Unlock()
	p.CloseLocked()
	return nil
}

// CloseLocked is Close for a caller that holds the lock.
func (p *Pipe) CloseLocked() {
	if p.closedAt != 0 {
		return
	}
	p.closedAt, p.takenAt = p.endpoint.Now(), p.endpoint.Now()
	p.reading.Broadcast()
	p.closeWrite()
	if p.err != nil {
		p.Stream.Release()
	}
}

// CutLocked is CloseLocked that adds no end to what was written. The Carrier resets the stream once ResetDue.
// No Write may be under way.
func (p *Pipe) CutLocked() {
	p.cut = p.cut || !p.writeClosed
	p.CloseLocked()
}

// ResetDue reports whether the peer has all of a stream that was cut.
func (p *Pipe) ResetDue() bool {
	return p.cut && p.Stream.Begun() && p.Stream.Unacknowledged() == 0 && !p.Stream.Parting()
}

// SetDeadline implements net.Conn.
func (p *Pipe) SetDeadline(t time.Time) error { return p.setDeadline(t, &p.reading, &p.writing) }

// SetReadDeadline implements net.Conn.
func (p *Pipe) SetReadDeadline(t time.Time) error { return p.setDeadline(t, &p.reading) }

// SetWriteDeadline implements net.Conn.
func (p *Pipe) SetWriteDeadline(t time.Time) error { return p.setDeadline(t, &p.writing) }

func (p *Pipe) setDeadline(t time.Time, directions ...*waiters) error {
	const century = 100 * 365 * 24 * time.Hour
	p.endpoint.Lock()
	defer p.endpoint.Unlock()
	for _, w := range directions {
		w.deadline = clock.Never
		if !t.IsZero() {
			w.deadline = p.endpoint.Now() + min(max(time.Until(t), 0), century)
		}
		p.wakeBy(w.deadline)
	}
	return nil
}

// LocalAddr implements net.Conn. A circuit's ends have no address.
func (p *Pipe) LocalAddr() net.Addr { return noAddr{} }

// RemoteAddr implements net.Conn.
func (p *Pipe) RemoteAddr() net.Addr { return noAddr{} }

type noAddr struct{}

func (noAddr) Network() string { return "lanternpost" }
func (noAddr) String() string  { return "circuit" }
