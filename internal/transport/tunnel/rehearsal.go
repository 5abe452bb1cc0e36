package tunnel

import (
	"encoding/binary"
	"net"
	"time"

	"lanternpost/internal/transport/frame"
)

// UDP that is only slow has most often just filled its line, and a trial would interrupt it for nothing. So a tunnel
// first carries padding, while the links stay on UDP. They move only if the two together carry clearly more than UDP did alone.
const (
	rehearsalLength = 2500 * time.Millisecond // of which the first period does not count
	// Of UDP's rate: the padding that is offered, how much must arrive, and what both must reach.
	paddingOffered, paddingNeeded, bothNeeded = 0.4, 0.3, 1.25
	// An entry sends all its clients this much padding at most, in bytes a second. Each frame counts paddingOverhead more.
	mostPadding, paddingOverhead = goodRate / 2, 100
)

// rehearsal is the test of a tunnel beside UDP.
type rehearsal struct {
	began, countsFrom time.Time
	rival             float64 // UDP's rate before
	upwards           bool
	size, asked       int // bytes in a frame, and frames so far
	padding, udp      uint64
	heard             bool // any padding
}

func newRehearsal(now time.Time, rival span) *rehearsal {
	const leastFrames, leastSize, mostSize = 20, 100, 1400 // a second, and bytes
	size := min(max(int(paddingOffered*rival.rate()/leastFrames), leastSize), mostSize)
	return &rehearsal{began: now, rival: rival.rate(), upwards: 2*rival.Sent > rival.Received, size: size}
}

// due returns the frames that it is time to send.
func (r *rehearsal) due(now time.Time) (frames []byte) {
	body := binary.BigEndian.AppendUint16(nil, uint16(r.size))
	if r.upwards {
		body = make([]byte, r.size)
		binary.BigEndian.PutUint16(body, 1)
	}
	for ; float64(r.asked*r.size) < paddingOffered*r.rival*min(now.Sub(r.began), rehearsalLength).Seconds(); r.asked++ {
		frames = frame.Append(frames, frame.Padding, body)
	}
	return frames
}

func (r *rehearsal) answered(size int) {
	if r.upwards {
		size = r.size
	}
	r.padding, r.heard = r.padding+uint64(size), true
}

// add takes what UDP has delivered. If the entry has answered no padding at all, only a trial can tell.
func (r *rehearsal) add(now time.Time, delivered uint64) (over, passed bool) {
	if r.udp += delivered; r.countsFrom.IsZero() || now.Sub(r.began) <= period {
		r.countsFrom, r.udp, r.padding = now, 0, 0
	}
	alone := r.rival * now.Sub(r.countsFrom).Seconds()
	over = now.Sub(r.began) >= rehearsalLength
	gained := float64(r.padding) > paddingNeeded*alone && float64(r.padding+r.udp) > bothNeeded*alone
	return over, over && (gained || !r.heard)
}

// answerPadding sends the padding that a client's asks for, if the server can spare it.
func (s *Server) answerPadding(conn net.Conn, request []byte) {
	if s.unrelayedIn.Add(uint64(len(request))); len(request) < 2 {
		return
	}
	size := min(max(int(binary.BigEndian.Uint16(request)), 1), frame.MaxBody)
	s.mu.Lock()
	spared := s.padding.Allow(time.Since(s.started), mostPadding, mostPadding/2, size+paddingOverhead)
	s.mu.Unlock()
	if spared {
		s.unrelayedOut.Add(uint64(size))
		_ = frame.Write(conn, frame.Append(nil, frame.Padding, make([]byte, size))) // the tunnel's own writes and deadlines end it
	}
}
