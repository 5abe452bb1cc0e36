package relay

import (
	"errors"
	"io"
	"time"
)

// upload writes what has arrived to the destination, a chunk at a time. It has a goroutine only for each write.
type upload struct {
	*destination
	circuit *exitCircuit
	buffer  copyBuffer
	active  bool
	// These methods are bound once, so that a chunk does not allocate them.
	steps struct{ take, start, write, count func() }

	// The rest belong to the write while it lasts.
	chunk           []byte
	err             error
	timed, hostFull bool
	queue           time.Duration
	resent          int64
}

func (x *exitCircuit) newUpload() *upload {
	u := &upload{destination: x.destination, circuit: x, buffer: copyBuffer{cells: &x.relay.endpoint.Cells}}
	u.steps.take, u.steps.write, u.steps.count = u.take, u.write, u.count
	u.steps.start = func() { x.relay.workers.Go(u.steps.write) }
	return u
}

func (u *upload) wake() {
	if !u.active && !u.uploaded {
		u.active = true
		u.circuit.relay.endpoint.Later(u.steps.take)
	}
}

// take reads the next chunk from the stream, and has it written in its turn on the line.
func (u *upload) take() {
	x, e := u.circuit, u.circuit.relay.endpoint
	if !x.Readable() || u.uploaded || u.closed || x.Stream.Signalled() {
		u.active, u.chunk = false, nil
		u.buffer.release()
		return
	}
	if x.Stream.Readable() > 1 {
		u.buffer.grow()
	}
	room := u.buffer.upTo(max(e.ExternalTurn()/tcpSegment, 3) * tcpSegment)
	n, err := x.ReadLocked(room)
	u.chunk, u.err, u.taken, u.timed = room[:n], err, u.taken+int64(n), n > 0 && e.PeersSeeQueue()
	if n == 0 {
		u.steps.start()
		return
	}
	size, acks := withHeaders(n)
	u.external.Out = x.Stream.ReadPrecedence()
	e.SendExternal(&u.external, size, acks, x.Stream.ReadsBulk(), u.steps.start)
}

// write runs without the lock.
func (u *upload) write() {
	if u.err == nil {
		_, u.err = u.conn.Write(u.chunk)
	} else if errors.Is(u.err, io.EOF) {
		_ = u.tcp.SetLinger(-1)
		_ = u.conn.(interface{ CloseWrite() error }).CloseWrite()
	}
	if u.timed {
		u.queue, u.hostFull, u.resent = u.tcp.Queue()
	}
	u.circuit.relay.endpoint.Post(u.steps.count)
}

// count follows a write.
func (u *upload) count() {
	x := u.circuit
	if u.timed {
		size, _ := withHeaders(len(u.chunk))
		x.relay.endpoint.WroteExternal(size, u.queue, u.hostFull)
		u.external.Resent(u.resent)
	}
	u.uploaded = u.err != nil
	if u.uploaded && !u.closed && !errors.Is(u.err, io.EOF) {
		u.refused = true
		x.Stream.Renew()
		x.Update()
	}
	if u.destination == x.destination {
		x.finish()
	}
	u.take()
}
