package message

import (
	"context"
	"io"
	"slices"
	"time"
)

// MaxTransfers is how many uploads of one stream move at once, and how many downloads. The others
// wait their turn, since a slow line that too many share brings none of them through its handshake.
const MaxTransfers = 8

// lendAfter is how long an upload may wait for its content before another gets its turn.
const lendAfter = time.Second

// turn is one transfer's claim on one of a stream's places for transfers.
type turn struct {
	ctx    context.Context
	stream *Stream
	places chan struct{}
	held   bool
}

func (t *turn) take() error {
	select {
	case t.places <- struct{}{}:
		t.held = true
		return nil
	case <-t.ctx.Done():
		return t.ctx.Err()
	case <-t.stream.life.Done():
		return context.Cause(t.stream.life)
	}
}

func (t *turn) release() {
	if t.held {
		<-t.places
	}
}

// lending is content that gives up its upload's turn while a read is slow. It may be waiting for a later upload.
type lending struct {
	io.ReaderAt
	turn *turn
}

func (l lending) ReadAt(p []byte, offset int64) (int, error) {
	lend := time.AfterFunc(lendAfter, func() { <-l.turn.places })
	read, err := l.ReaderAt.ReadAt(p, offset)
	if !lend.Stop() {
		l.turn.held = false
		if err := l.turn.take(); err != nil {
			return 0, err
		}
	}
	return read, err
}

// openSide starts a sequence that runs beside the stream's own, at the process that the stream itself uses. It ends with ctx.
// repeated says that an earlier upload may have had its key.
func (s *Stream) openSide(ctx context.Context, hello Hello, repeated bool) *Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.state
	hello.Version, hello.Work = Version, state.Work
	// Only the stream's own hello has what OldMark is checked against.
	state.Hello, state.Past, state.unkept = hello, Past{Marks: state.Marks.Without(SetOf(OldMark)), received: hello.Taken.Number}, 0
	state.recent.base.tally = s.state.covered
	known := places{spares: s.places.spares}
	if s.places.works && s.trouble == nil {
		known.current, known.works = s.places.current, true
	}
	route := s.route
	route.Sleep = nil     // a transfer goes on to its end
	route.Resumed = false // Attach allows for that
	side := newStream(ctx, state, route)
	side.parent, side.places, side.repeated = s, known, repeated
	side.inherited, side.finished, side.filesPassed = state.Marks, s.state.File.Number, s.filesPassed
	s.transfers = append(s.transfers, side)
	s.announce()
	go func() {
		side.run()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.transfers = slices.DeleteFunc(s.transfers, func(other *Stream) bool { return other == side })
	}()
	return side
}

// takeMarks is called with both locks held, as a transfer ends.
func (s *Stream) takeMarks(transfer *Stream) {
	if transfer.state.Marks != transfer.inherited || transfer.welcome != nil {
		s.state.join(transfer.inherited, &transfer.state)
		s.wakeWriter()
	}
}

// GiveWay is for a stream that is being resumed from state. If it has ended, it stops its transfers, since no state that the
// application goes on with would show a file that it finished later. It returns state with the transfers that it has finished or given up.
func (s *Stream) GiveWay(state State) State {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil {
		return state
	}
	s.endLife(ErrClosed)
	if state.dropGivenUp(state.Recent(), &s.state); s.state.Losses == state.Losses {
		state.LearnTransfers(s.state)
	}
	return state
}

// Side reports whether the hello is that of an attachment or a download.
func (h Hello) Side() bool { return h.Attachment != AttachmentID{} || h.Download.Number != 0 }

// shareInbox is called with the lock held. It gives a transfer and its stream whichever is the newer of their addresses.
func (s *Stream) shareInbox() {
	if parent := s.parent; parent != nil {
		parent.mu.Lock()
		defer parent.mu.Unlock()
		s.state.learnInbox(&parent.state)
		parent.state.learnInbox(&s.state)
		parent.announce()
	}
}
