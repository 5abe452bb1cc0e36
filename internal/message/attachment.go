package message

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
)

// uploadWindow is how many of an attachment's messages may lack a receipt. It
// trades a phone's memory against speed: 2 MiB is 40 Mbit/s at a round trip of 400 ms.
const uploadWindow = 1 + 2<<20/ChunkSize

// readAhead is how many chunks may wait for the connection. So a slow path does not fill the window.
const readAhead = 2

// resendBytes is the largest file that is sent again whole, which the inbox recognises. Asking
// first what it holds would take as long.
const resendBytes = ChunkSize

// Attachment is a file to send. It travels as a sequence of its own: first its
// size and name, then its chunks.
type Attachment struct {
	Name      string
	Content   io.ReaderAt
	Size      int64
	ResumeKey string            // the same key names the same upload; "" is a new one
	Progress  func(saved int64) // optional
}

func (a Attachment) check() error {
	if a.Content == nil || a.Size < 0 || len(a.Name) > MaxNameSize {
		return fmt.Errorf("an attachment needs content, a size, and a name of at most %d bytes", MaxNameSize)
	}
	return nil
}

// checkEmpty sees to it that no receipt for an empty file follows from a size that was left out, or from content that cannot be read.
func (a Attachment) checkEmpty() error {
	read, err := a.Content.ReadAt(make([]byte, 1), 0)
	if read > 0 {
		return errors.New("the attachment has content, but its size is 0")
	}
	return readError(err, true)
}

// readError returns what a read's error means for the upload. whole says that the read gave all that it had to.
func readError(err error, whole bool) error {
	if whole && (err == nil || errors.Is(err, io.EOF)) {
		return nil
	}
	return fmt.Errorf("reading the attachment: %w", cmp.Or(err, io.ErrUnexpectedEOF))
}

// messages returns how many messages carry the attachment.
func (a Attachment) messages() uint64 { return 1 + uint64(Chunks(a.Size)) }

// offset returns how many bytes of content the first n messages hold.
func (a Attachment) offset(n uint64) int64 { return min(a.Size, int64(max(n, 1)-1)*ChunkSize) }

// after returns the message that follows the first n, in spare's memory if it fits.
func (a Attachment) after(n uint64, spare []byte) ([]byte, error) {
	if n == 0 && a.Size == 0 {
		if err := a.checkEmpty(); err != nil {
			return nil, err
		}
	}
	if n == 0 {
		return append(Encode(nil, a.Size), a.Name...), nil
	}
	size := int(a.offset(n+1) - a.offset(n))
	chunk := slices.Grow(spare[:0], size)[:size]
	read, err := a.Content.ReadAt(chunk, a.offset(n))
	return chunk, readError(err, read == len(chunk))
}

func (a Attachment) report(saved uint64) {
	if a.Progress != nil {
		a.Progress(a.offset(saved))
	}
}

// Attach sends a on a circuit of its own, and returns nil once all of it is saved. An
// error's cause is the upload's own, unless it is ErrClosed or the stream's LossError.
func (s *Stream) Attach(ctx context.Context, a Attachment) (err error) {
	if err := a.check(); err != nil {
		return refused(err)
	}
	defer func() { err = s.Tell(s.unattached(a.ResumeKey, err)) }()
	turn := &turn{ctx: ctx, stream: s, places: s.uploads}
	if err := turn.take(); err != nil {
		return refused(err)
	}
	defer turn.release()
	a.Content = lending{a.Content, turn}

	var id AttachmentID
	if a.ResumeKey == "" {
		rand.Read(id[:])
	} else {
		secret := s.State().Secret
		digest := sha256.Sum256(append(secret[:], a.ResumeKey...))
		id = AttachmentID(digest[:16])
	}
	for begun := a.ResumeKey != ""; ; begun = true {
		err := s.attach(ctx, a, id, begun)
		if errors.Is(err, errManyMarks) {
			continue
		} else if !errors.Is(err, ErrLost) {
			return err
		}
		if loss := s.ownLoss(ctx); loss != nil && errors.Is(err, ErrRefused) {
			return refused(loss)
		} else if loss != nil {
			return unknown(loss)
		}
		// The inbox has lost only this file or its start, which the application never had a receipt for.
	}
}

// attach makes one attempt, which a loss of the stream ends. begun says that the inbox may have some of the file.
func (s *Stream) attach(ctx context.Context, a Attachment, id AttachmentID, begun bool) error {
	untilLoss, stop := context.WithCancelCause(s.life)
	defer stop(ErrClosed)
	stopAtLoss := func() {
		if cause := context.Cause(s.ctx); errors.Is(cause, ErrLost) {
			stop(cause)
		}
	}
	stopAtLoss()
	defer context.AfterFunc(s.ctx, stopAtLoss)()
	hello := Hello{Attachment: id}
	s.mu.Lock()
	repeated := s.mayRepeat(a.ResumeKey)
	s.mu.Unlock()
	upload := s.openSide(untilLoss, hello, repeated)
	defer func() { upload.Close() }()

	if begun && a.Size > resendBytes {
		welcome, err := upload.Welcome(ctx)
		if errors.As(err, new(Code)) {
			return refused(err)
		} else if err != nil {
			return unknown(err)
		}
		held := welcome.Held
		if welcome.File != 0 {
			held.Number = a.messages() // the inbox keeps only the hash of a finished file
		} else if held.Number > 0 {
			upload.Close()
		}
		if held.Number > 0 {
			if err := a.verify(ctx, NewChain(s.State().Secret, id), held); err != nil {
				return err
			}
			a.report(held.Number)
			hello.Saved = held
		}
		if welcome.File != 0 {
			return s.finish(upload, held)
		} else if held.Number > 0 {
			upload = s.openSide(untilLoss, hello, repeated)
		}
	}
	if err := a.send(ctx, upload, hello.Saved.Number); err != nil {
		return err
	}
	return s.finish(upload, upload.State().Saved)
}

// errManyMarks means that the state has no room for an upload's mark. Another try shows all that it has, and so replaces them.
var errManyMarks = errors.New("too many uploads have finished side by side")

// finish adds a whole attachment to the state. last is the position of its last message.
func (s *Stream) finish(upload *Stream, last Position) error {
	upload.mu.Lock()
	defer upload.mu.Unlock()
	var welcome Welcome
	if upload.welcome != nil {
		welcome = *upload.welcome
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case welcome.File == 0 && welcome.Held.Number == 0: // a later connection has found another store
		return unknown(ErrLost)
	case welcome.File == 0:
		return unknown(fmt.Errorf("%w: a whole file did not count as finished", ErrProtocol))
	case welcome.Held.Hash != last.Hash:
		return refused(ErrForked)
	case s.loss != nil:
		return unknown(s.loss)
	case s.life.Err() != nil: // the application may have taken its last state
		return unknown(context.Cause(s.life))
	case s.state.Marks.Without(upload.inherited).Len() >= MaxMarks/2:
		return errManyMarks
	}
	s.takeMarks(upload)
	s.state.noteTransfer(Item{ItemFile, welcome.File, upload.print}, upload.state.Attachment)
	return nil
}

// verify checks that what the inbox holds is the start of this very file.
func (a Attachment) verify(ctx context.Context, chain *Chain, held Position) error {
	var position Position
	var body []byte
	for position.Number < min(held.Number, a.messages()) {
		var err error
		body, err = a.after(position.Number, body)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return unknown(err)
		}
		position = chain.Next(position, body)
	}
	if position != held {
		return refused(ErrForked)
	}
	return nil
}

func (a Attachment) send(ctx context.Context, upload *Stream, saved uint64) error {
	var pending []*Delivery
	var busy, spare [][]byte // the bodies of pending, and of messages that are saved
	for next := saved; saved < a.messages(); {
		if len(pending) > 0 && (next == a.messages() || len(pending) == uploadWindow || pending[0].settled()) {
			if err := pending[0].Wait(ctx); err != nil {
				return err
			}
			pending, busy, spare, saved = pending[1:], busy[1:], append(spare, busy[0]), saved+1
			a.report(saved)
			continue
		}
		var body []byte
		if last := len(spare) - 1; last >= 0 {
			body, spare = spare[last], spare[:last]
		}
		body, err := a.after(next, body)
		if err != nil {
			return refused(err)
		}
		delivery, err := upload.send(ctx, Salt{}, body)
		if err != nil {
			return err
		}
		pending, busy, next = append(pending, delivery), append(busy, body), next+1
		if len(pending) >= readAhead {
			upload.awaitDeparture(ctx, pending[len(pending)-readAhead])
		}
	}
	return nil
}

// awaitDeparture returns once a connection has taken d, or there is an outcome to look at.
func (s *Stream) awaitDeparture(ctx context.Context, d *Delivery) {
	s.mu.Lock()
	defer s.mu.Unlock()
	saved := s.state.Saved
	_ = s.await(ctx, func() bool { return d.firstSent != nil || d.settled() || s.state.Saved != saved }) // the next send or Wait reports it
}
