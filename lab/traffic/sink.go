package traffic

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	"lanternpost/lab/scenario"
)

const progressInterval = time.Second

// SinkTally is what the destinations saw.
type SinkTally struct {
	Duplicates, OutOfOrder, Corrupt int
	Peers                           map[netip.Addr]int // connections by source
}

// Sink checks and answers messages for all the destinations.
type Sink struct {
	messages [][]message

	mu      sync.Mutex
	lastSeq []uint32 // by stream
	tally   SinkTally
}

// NewSink returns a sink that expects the scenario's messages.
func NewSink(s *scenario.Scenario) *Sink {
	return &Sink{
		messages: messagesByStream(s),
		lastSeq:  make([]uint32, len(s.Streams)),
		tally:    SinkTally{Peers: map[netip.Addr]int{}},
	}
}

// Serve accepts connections until l fails or is closed, and then closes them.
func (k *Sink) Serve(l net.Listener) error {
	for {
		conn, err := l.Accept()
		if err != nil {
			return fmt.Errorf("sink: %w", err)
		}
		defer conn.Close()
		k.update(func(t *SinkTally) { t.Peers[conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()]++ })
		go k.serveConn(conn)
	}
}

// Tally returns the counts so far.
func (k *Sink) Tally() SinkTally {
	k.mu.Lock()
	defer k.mu.Unlock()
	t := k.tally
	t.Peers = maps.Clone(t.Peers)
	return t
}

func (k *Sink) update(change func(*SinkTally)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change(&k.tally)
}

// serveConn writes from a second goroutine, so a long reply does not hold up reading.
func (k *Sink) serveConn(conn net.Conn) {
	defer conn.Close()
	answers := make(chan header, 256)
	defer close(answers)
	go func() {
		for h := range answers {
			if writeFrame(conn, h, fromSink) != nil {
				conn.Close()
			}
		}
	}()
	r := bufio.NewReader(conn)
	var err error
	for err == nil {
		err = k.receive(r, answers)
	}
	if errors.Is(err, errCorrupt) {
		k.update(func(t *SinkTally) { t.Corrupt++ })
	}
}

func (k *Sink) receive(r *bufio.Reader, answers chan<- header) error {
	h, err := readHeader(r)
	if err != nil {
		return err
	}
	if int(h.stream) >= len(k.messages) || int(h.seq) >= len(k.messages[h.stream]) {
		return errCorrupt
	}
	m := k.messages[h.stream][h.seq]
	if int(h.length) != m.Bytes {
		return errCorrupt
	}
	noted := time.Now()
	err = readContent(r, h, toSink, func() {
		if time.Since(noted) >= progressInterval {
			noted = time.Now()
			answers <- header{stream: h.stream, seq: progressSeq}
		}
	})
	if err != nil {
		return err
	}
	if h.seq != helloSeq {
		k.checkOrder(h)
	}
	answers <- header{h.stream, h.seq, uint32(m.ReplyBytes)}
	return nil
}

func (k *Sink) checkOrder(h header) {
	k.mu.Lock()
	defer k.mu.Unlock()
	last := k.lastSeq[h.stream]
	switch {
	case h.seq <= last:
		k.tally.Duplicates++
	case h.seq > last+1:
		k.tally.OutOfOrder++
	}
	k.lastSeq[h.stream] = max(last, h.seq)
}
