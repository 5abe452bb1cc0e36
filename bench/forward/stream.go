package main

import (
	"bytes"
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/bench/internal/relayproc"
	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/deque"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/circuit/pipe"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

const (
	shortSize  = 16 // of a receipt, and of a request for a message
	maxMessage = 1 << 20
	// buildGap keeps within the builds that an exit takes a second.
	buildGap = 600 * time.Microsecond
)

// exchange is what a client sends and what it gets back, again and again.
type exchange struct{ question, answer []byte }

// serve is a destination. It answers only right questions, and lasts as long as the process.
func (x exchange) serve() (address string, err error) {
	listener, err := net.Listen("tcp", relayproc.Loopback.String())
	if err != nil {
		return "", err
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go x.answerAll(conn)
		}
	}()
	return listener.Addr().String(), nil
}

func (x exchange) answerAll(conn net.Conn) {
	defer conn.Close()
	got := make([]byte, len(x.question))
	for _, err := io.ReadFull(conn, got); err == nil && bytes.Equal(got, x.question); _, err = io.ReadFull(conn, got) {
		_, _ = conn.Write(x.answer) // the next read fails too
	}
}

// stream is a client's end of a circuit with one leg.
type stream struct {
	pipe.Pipe
	exchange
	peer   *peer
	id     uint32
	queue  link.Queue
	build  *onion.Circuit
	opener onion.Opener
	ready  chan struct{}

	askedAt       deque.Deque[time.Duration]
	unwritten     int // bytes of questions
	written, read int // of the present question, and of the present answer
}

func buildStreams(peers []*peer, exit consensus.Relay, o options) (*workload, error) {
	w := &workload{peers: peers, unit: "message", unitBits: 8 * float64(o.Message)}
	up, down := exchange{noise[:o.Message], noise[:shortSize]}, exchange{noise[:shortSize], noise[:o.Message]}
	upAddress, upErr := up.serve()
	downAddress, downErr := down.serve()
	if err := errors.Join(upErr, downErr); err != nil {
		return nil, err
	}
	var building errgroup.Group
	building.SetLimit(16)
	for i, began := 0, time.Now(); i < o.Circuits; i++ {
		s, address := &stream{exchange: up, peer: peers[i%len(peers)], ready: make(chan struct{})}, upAddress
		if (i+i/len(peers))%2 == 1 {
			s.exchange, address = down, downAddress
		}
		time.Sleep(time.Until(began.Add(time.Duration(i) * buildGap)))
		building.Go(func() error {
			if err := s.join(exit, address); err != nil {
				return err
			}
			return await(s.ready)
		})
		w.circuits = append(w.circuits, []func(){s.ask})
	}
	return w, building.Wait()
}

func (s *stream) join(exit consensus.Relay, destination string) (err error) {
	p := s.peer
	p.Lock()
	defer p.Unlock()
	key, keyErr := exit.ID.LinkKey()
	build, buildErr := onion.Start(exit.ID, exit.OnionKey, onion.Request{Epoch: relayproc.Epoch, Destination: destination})
	if err := errors.Join(keyErr, buildErr); err != nil {
		return err
	}
	create, _, createErr := build.Create(p.listed.ID, p.listed.OnionKey, onion.Terms{Epoch: relayproc.Epoch}, onion.Join{Share: 1000})
	order, _, openErr := p.responder.OpenCreate(create)
	if p.link == nil {
		p.link, err = p.Dial(exit.Addr, key, peerPolicy)
	}
	if err := errors.Join(createErr, openErr, err); err != nil {
		return err
	}
	s.Init(p.Endpoint, &p.memory, s)
	s.id, s.build, s.OnReadable, s.queue.Source = uint32(len(p.streams)), build, s.takeAnswers, s
	p.streams = append(p.streams, s)
	p.link.Send(p.Cells.New(cell.Join, s.id).Append(order.Join...))
	return nil
}

func (s *stream) receive(c *cell.Cell) {
	if c.Kind == cell.Data {
		if authentic, first := s.opener.Open(c); authentic {
			s.Receive(c, 0, first)
			s.write()
			return
		}
	}
	defer s.peer.Cells.Free(c)
	if verdict, made, err := s.build.Exit.Open(c.Body()); err == nil && verdict.Code == reason.None {
		s.build.Inner, s.opener = onion.NewSealer(made.Forward), onion.NewOpener(made.Backward)
		s.Stream.Ping() // the first cell makes the exit connect
		s.Update()
		close(s.ready)
	}
}

func (s *stream) ask() {
	s.peer.Lock()
	defer s.peer.Unlock()
	s.peer.sent++
	s.askedAt.Push(time.Since(started))
	s.unwritten += len(s.question)
	s.write()
}

func (s *stream) write() {
	for s.unwritten > 0 && s.Err() == nil && s.Stream.Writable() > 0 {
		n := s.Stream.Write(s.peer.Now(), s.question[s.written:])
		s.unwritten, s.written = s.unwritten-n, (s.written+n)%len(s.question)
	}
	s.Update()
}

func (s *stream) takeAnswers() {
	p := s.peer
	var room [4096]byte
	for s.Stream.Readable() > 0 {
		n := s.Stream.Read(p.Now(), room[:min(len(room), len(s.answer)-s.read)])
		if n > 0 && s.askedAt.Len() == 0 || !bytes.Equal(room[:n], s.answer[s.read:][:n]) {
			p.wrong++
			return
		}
		s.read = (s.read + n) % len(s.answer)
		if n > 0 && s.read == 0 {
			p.arrived++
			p.delays = append(p.delays, time.Since(started)-s.askedAt.Pop())
		}
	}
}

// Room implements pipe.Carrier.
func (s *stream) Room() bool { return s.queue.Len() < 16 }

// Carry implements pipe.Carrier.
func (s *stream) Carry(c *cell.Cell) {
	c.Circuit = s.id
	s.build.Inner.Seal(c)
	s.peer.link.Forward(&s.queue, c)
}

// OnUpdate implements pipe.Carrier.
func (s *stream) OnUpdate(clock.Time) clock.Time { return clock.Never }
