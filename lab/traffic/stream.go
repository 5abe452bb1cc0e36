package traffic

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"lanternpost/lab/scenario"
)

const (
	// openPatience outlasts a proxy's own retries of a CONNECT.
	openPatience = 30 * time.Second
	// retryGap is the least time between the starts of two connections of a stream.
	retryGap = 500 * time.Millisecond
)

var errImpatient = errors.New("no progress")

// stream is the sending end of one scenario stream, across reconnections.
type stream struct {
	scenario.Stream
	load     *Load
	id       uint32
	sink     netip.AddrPort
	messages []message
	next     int           // the first seq without an answer
	opened   chan struct{} // closed when the hello is answered
}

// run keeps the stream connected until ctx ends.
func (s *stream) run(ctx context.Context) {
	if s.Cold() {
		s.next = helloSeq + 1
		if !s.load.sleepUntil(ctx, s.OpensAt) {
			return
		}
	}
	for attempt := 0; ; attempt++ {
		began := time.Now()
		established, err := s.connect(ctx, attempt)
		if ctx.Err() != nil {
			return
		}
		s.load.recordFailure(established, err)
		if !Sleep(ctx, retryGap-time.Since(began)) {
			return
		}
	}
}

// connect runs one connection until it fails.
func (s *stream) connect(ctx context.Context, attempt int) (established bool, err error) {
	opening, cancel := context.WithTimeout(ctx, openPatience)
	defer cancel()
	conn, err := s.load.config.Connect(opening, s.Stream, attempt, s.sink)
	if err != nil {
		return false, err
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })

	first := s.next
	writer.Go(func() { s.writeMessages(ctx, conn, first) })
	if err := conn.Established(opening); err != nil {
		return false, err
	}
	answers := bufio.NewReader(patientReader{s, conn})
	for err == nil {
		err = s.readAnswer(answers)
	}
	return true, err
}

// writeMessages writes each message when it is due. It leaves failure for the
// reader to notice.
func (s *stream) writeMessages(ctx context.Context, conn net.Conn, first int) {
	for seq := first; seq < len(s.messages); seq++ {
		m := s.messages[seq]
		if seq != helloSeq && !s.load.sleepUntil(ctx, m.At) {
			return
		}
		if writeFrame(conn, header{s.id, uint32(seq), uint32(m.Bytes)}, toSink) != nil {
			return
		}
	}
}

func (s *stream) readAnswer(r *bufio.Reader) error {
	h, err := readHeader(r)
	if err != nil || h == (header{stream: s.id, seq: progressSeq}) {
		return err
	}
	if s.next == len(s.messages) || h != (header{s.id, uint32(s.next), uint32(s.messages[s.next].ReplyBytes)}) {
		return errCorrupt
	}
	if err := readContent(r, h, fromSink, func() {}); err != nil {
		return err
	}
	if s.next == helloSeq {
		close(s.opened)
	} else {
		s.load.recordAnswer(s.messages[s.next])
	}
	s.next++
	return nil
}

// patienceLeft is how much longer the oldest unanswered message may go unheard of.
func (s *stream) patienceLeft() time.Duration {
	if s.next == helloSeq {
		return 0
	}
	now, started := s.load.now()
	if !started || s.next == len(s.messages) {
		return s.load.config.Patience
	}
	return s.messages[s.next].At + s.load.config.Patience - now
}

// patientReader fails when nothing has arrived for the patience time, and a
// message has been due for at least as long.
type patientReader struct {
	stream *stream
	conn   net.Conn
}

func (r patientReader) Read(b []byte) (int, error) {
	for wait := r.stream.load.config.Patience; wait > 0; wait = r.stream.patienceLeft() {
		_ = r.conn.SetReadDeadline(time.Now().Add(wait))
		if n, err := r.conn.Read(b); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
	return 0, errImpatient
}
