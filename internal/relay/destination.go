package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"lanternpost/internal/flow"
	"lanternpost/internal/link"
	"lanternpost/internal/reason"
)

const (
	connectTimeout = 10 * time.Second
	// flushTimeout is how long a destination gets to take the last of a closed circuit's bytes.
	flushTimeout = 30 * time.Second
	// A connection keeps its large buffer for this long at a time.
	busyPeriod = time.Second

	tcpSegment, tcpHeaders = 1448, 52
)

type copyBuffer [24 * flow.MaxSegment]byte

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

// destination is an exit circuit's TCP connection. One goroutine downloads. Another
// uploads, and runs only while there is something to write.
type destination struct {
	tcp     *net.TCPConn
	conn    net.Conn // tcp, or what wraps it
	cancel  context.CancelFunc
	outside link.Outside

	begun, uploading     bool
	uploaded, downloaded bool // to the end
	broken               bool
}

// connect opens the connection, once.
func (x *exitCircuit) connect() {
	r, d := x.relay, &x.destination
	if d.begun {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, connectTimeout)
	d.begun, d.cancel = true, cancel
	address := x.request.Destination
	x.request.Destination = ""
	r.workers.Go(func() {
		defer cancel()
		dialer := net.Dialer{Control: r.checkAddress, KeepAlive: -1}
		dialer.SetMultipathTCP(false)
		conn, err := dialer.DialContext(ctx, "tcp", address)
		r.locked(func() { x.connected(conn, err) })
	})
}

// checkAddress runs after name resolution, without the lock.
func (r *Relay) checkAddress(_, address string, _ syscall.RawConn) error {
	if to, err := netip.ParseAddrPort(address); err != nil || !mayConnect(to.Addr(), r.config.AllowPrivate) {
		return reason.NotAllowed
	}
	return nil
}

func (x *exitCircuit) connected(conn net.Conn, err error) {
	r, d := x.relay, &x.destination
	if d.cancel = nil; err != nil {
		why := reason.Unreachable
		if errors.Is(err, reason.NotAllowed) {
			why = reason.NotAllowed
			r.stats.Refusals.NotAllowed++
		}
		x.Abort(why)
		x.CloseLocked()
		return
	}
	d.tcp, d.conn = conn.(*net.TCPConn), conn
	paceSocket(d.tcp, r.endpoint.Bandwidth())
	if r.config.WrapDestination != nil {
		d.conn = r.config.WrapDestination(conn)
	}
	if x.Err() != nil {
		x.hangUp()
	} else {
		x.Stream.Mark()
		x.Stir()
	}
	r.workers.Go(x.download)
	if x.OnReadable = x.startUpload; x.Readable() {
		x.startUpload()
	}
}

// hangUp follows the circuit's end. A stream that arrived whole is still written out.
func (x *exitCircuit) hangUp() {
	switch d := &x.destination; {
	case !d.begun:
		x.CloseLocked()
	case d.conn == nil && d.cancel != nil && !x.Stream.Arrived():
		d.cancel()
	case d.conn == nil:
	case !x.Stream.Arrived() || x.relay.ctx.Err() != nil:
		_ = d.tcp.SetLinger(0) // a reset, so that a cut stream cannot pass for a whole one
		x.disconnect()
	case d.uploaded:
		x.disconnect()
	default:
		_ = d.conn.SetWriteDeadline(time.Now().Add(flushTimeout))
	}
}

func (x *exitCircuit) disconnect() {
	conn := x.destination.conn
	x.relay.workers.Go(func() { _ = conn.Close() }) // it waits for reads and writes
	x.CloseLocked()
}

// finish closes the connection once neither direction has more to do.
func (x *exitCircuit) finish() {
	if d := &x.destination; d.uploaded && (d.downloaded || x.Err() != nil) {
		x.disconnect()
	}
}

func (x *exitCircuit) startUpload() {
	if d := &x.destination; !d.uploading && !d.uploaded {
		d.uploading = true
		x.relay.workers.Go(x.upload)
	}
}

// upload writes what has arrived to the destination. It takes the lock.
func (x *exitCircuit) upload() {
	e, d := x.relay.endpoint, &x.destination
	buffer := copyBuffers.Get().(*copyBuffer)
	defer copyBuffers.Put(buffer)
	e.Lock()
	defer e.Unlock()
	for x.Readable() && !d.uploaded {
		// What is written is charged to the outbound link at once, so keep it brief.
		chunk := min(max(int(e.Bandwidth()/100)/tcpSegment, 3)*tcpSegment, len(buffer))
		n, err := x.ReadLocked(buffer[:chunk])
		e.Unlock()
		if err == nil {
			_, err = d.conn.Write(buffer[:n])
		} else if errors.Is(err, io.EOF) {
			_ = d.conn.(interface{ CloseWrite() error }).CloseWrite()
		}
		e.Lock()
		e.SentOutside(n + headerBytes(n))
		d.uploaded = err != nil
		if err != nil && !errors.Is(err, io.EOF) {
			_ = d.tcp.SetLinger(0)
			d.broken = d.broken || d.downloaded // otherwise the download will meet the same error
			x.Stir()
		}
	}
	d.uploading = false
	if !d.broken || x.Err() != nil {
		x.finish()
	}
}

// download reads only what the stream has room for, and holds no more than a
// cell's worth of buffer while the destination is idle. It takes the lock.
func (x *exitCircuit) download() {
	e, d := x.relay.endpoint, &x.destination
	idle := make([]byte, flow.MaxSegment)
	var busy *copyBuffer
	var window receiveWindow
	e.Lock()
	defer e.Unlock()
	for {
		if busy != nil && x.Stream.Writable() == 0 && x.Stream.Drained() {
			copyBuffers.Put(busy) // the wait is for the client, and may be long
			busy = nil
		}
		room, err := x.AwaitRoom()
		if err != nil {
			return
		}
		e.Unlock()
		buffer := idle
		if busy != nil {
			buffer = busy[:min(room, len(busy))]
		}
		n, err := d.conn.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			if err = d.conn.SetReadDeadline(time.Time{}); busy != nil {
				copyBuffers.Put(busy)
				busy = nil
			}
		} else if busy == nil && n == len(idle) {
			busy = copyBuffers.Get().(*copyBuffer)
			_ = d.conn.SetReadDeadline(time.Now().Add(busyPeriod))
		}
		e.Lock()
		e.SentOutside(headerBytes(n) / 2) // TCP's acknowledgements
		window.follow(d.tcp, e.Now(), e.ReceivedOutside(&d.outside, n+headerBytes(n)))
		if _, ended := x.WriteLocked(buffer[:n]); ended != nil || err != nil {
			x.endDownload(err)
			return
		}
	}
}

func (x *exitCircuit) endDownload(err error) {
	d := &x.destination
	if d.downloaded = true; errors.Is(err, io.EOF) && x.Err() == nil {
		x.Stream.CloseWrite()
		x.finish()
	} else {
		d.broken = true // the reset follows what was read before it
	}
	x.Stir()
}

func headerBytes(payload int) int { return (payload + tcpSegment - 1) / tcpSegment * tcpHeaders }
