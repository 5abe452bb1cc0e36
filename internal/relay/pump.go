package relay

import (
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/transport/cell"
)

const (
	largeCells = 24
	// A download keeps its large buffer for this long at a time.
	busyPeriod = time.Second
	// A download reads this much of its grant at a time.
	downloadSlice = 20 * time.Millisecond
)

type largeBuffer [largeCells * flow.MaxSegment]byte

var largeBuffers = sync.Pool{New: func() any { return new(largeBuffer) }}

// copyBuffer is a cell's worth of bytes, or more while there is use and memory for it.
type copyBuffer struct {
	cells *cell.Pool
	small []byte
	large *largeBuffer
}

func (b *copyBuffer) grow() {
	if b.large == nil && b.cells.Allowance() >= 2*largeCells {
		b.large = largeBuffers.Get().(*largeBuffer)
		b.cells.Book(largeCells)
	}
}

func (b *copyBuffer) shrink() {
	if b.large != nil {
		largeBuffers.Put(b.large)
		b.large = nil
		b.cells.Book(-largeCells)
	}
}

// upTo returns at most n bytes.
func (b *copyBuffer) upTo(n int) []byte {
	if b.large != nil {
		return b.large[:min(n, len(b.large))]
	}
	if b.small == nil {
		b.small = make([]byte, flow.MaxSegment)
	}
	return b.small[:min(n, len(b.small))]
}

func (x *exitCircuit) startUpload() {
	if d := x.destination; d.conn != nil && !d.uploading && !d.uploaded {
		d.uploading = true
		x.relay.workers.Go(func() { x.upload(d) })
	}
}

// upload writes what has arrived to the destination. It takes the lock.
func (x *exitCircuit) upload(d *destination) {
	e := x.relay.endpoint
	buffer := copyBuffer{cells: &e.Cells}
	e.Lock()
	defer e.Unlock()
	buffer.grow()
	defer buffer.shrink()
	for x.Readable() && !d.uploaded && !d.closed && !x.Stream.Signalled() {
		chunk := buffer.upTo(max(e.ExternalTurn()/tcpSegment, 3) * tcpSegment)
		n, err := x.ReadLocked(chunk)
		d.taken += int64(n)
		size, acks := withHeaders(n)
		if size > 0 {
			d.external.Out = x.Stream.ReadPrecedence()
			e.SendExternal(&d.external, size, acks, x.Stream.ReadsBulk())
		}
		e.Unlock()
		if err == nil {
			_, err = d.conn.Write(chunk[:n])
		} else if errors.Is(err, io.EOF) {
			_ = d.tcp.SetLinger(-1)
			_ = d.conn.(interface{ CloseWrite() error }).CloseWrite()
		}
		e.Lock()
		if size > 0 && e.PeersSeeQueue() {
			queue, refused := d.tcp.Queue()
			e.WroteExternal(size, queue, refused)
		}
		d.uploaded = err != nil
		if d.uploaded && !d.closed && !errors.Is(err, io.EOF) {
			d.refused = true
			x.Stream.Renew()
			x.Update()
		}
		if d == x.destination {
			x.finish()
		}
	}
	d.uploading = false
}

// downloadCells is how much to read at a time. Under a small grant it is one cell, since a pause
// lasts a second at most, and hundreds of downloads would otherwise overrun the line.
func downloadCells(grant float64) int {
	const usual, mostTime = 4, time.Second / 8
	cells := func(d time.Duration) int { return int(grant*d.Seconds()) / flow.MaxSegment }
	return max(cells(downloadSlice), min(cells(mostTime), usual), 1)
}

// download reads only what the stream has room for. It takes the lock.
func (x *exitCircuit) download(d *destination) {
	e := x.relay.endpoint
	buffer := copyBuffer{cells: &e.Cells}
	window := &d.window
	busy, grant := false, 0.0
	e.Lock()
	defer e.Unlock()
	defer buffer.shrink()
	for {
		if x.Stream.Writable() == 0 {
			buffer.shrink() // the wait is for the client, and may be long
		}
		room, err := x.AwaitRoom()
		if err != nil {
			buffer.shrink()
			x.discardAnswer(d, &buffer)
			return
		}
		if busy {
			buffer.grow()
		}
		chunk := buffer.upTo(min(room, downloadCells(grant)*flow.MaxSegment))
		window.readingSince = e.Now()
		e.Unlock()
		n, err := d.conn.Read(chunk)
		e.Lock()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			busy, err = false, d.conn.SetReadDeadline(time.Time{})
			buffer.shrink()
		} else if !busy && n == len(chunk) {
			busy = true
			_ = d.conn.SetReadDeadline(time.Now().Add(busyPeriod))
		}
		var wait time.Duration
		size, acks := withHeaders(n)
		d.external.In = x.Stream.WritePrecedence(e.Now())
		grant, wait = e.ReceivedExternal(&d.external, size, acks)
		if err == nil && !d.closed {
			window.readingSince = clock.Never
			window.follow(d.tcp, e.Now(), n, n > 0 && n < len(chunk), grant)
		}
		_, _ = x.WriteLocked(chunk[:n]) // AwaitRoom meets the same error
		if err != nil {
			x.endDownload(err)
			return
		}
		// A pause lets the next read take many segments, which leave as a train. Where memory keeps windows small, it only slows them.
		if n < len(chunk) && x.Stream.WritesBulk() && e.Cells.Allowance() >= 8*largeCells {
			wait = max(wait, min(downloadSlice, time.Duration(float64(len(chunk))/grant*float64(time.Second))))
		}
		e.PauseExternal(&d.external, wait)
	}
}

func (x *exitCircuit) endDownload(err error) {
	d := x.destination
	if x.request.Reusable && x.Err() == nil {
		why := reason.Reset
		if errors.Is(err, io.EOF) {
			why = reason.Closed
		}
		x.endConnection(why)
		return
	}
	if d.downloaded = true; errors.Is(err, io.EOF) && x.Err() == nil {
		x.Stream.CloseWrite()
	} else {
		d.broken = true // the reset follows what was read before it, once the client says that it has that
		x.Stream.Renew()
	}
	x.Update()
	x.finish()
}
