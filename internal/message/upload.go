package message

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// errManyMarks means that the state has no room for an upload's mark. Another transfer shows all that it has, and so replaces them.
var errManyMarks = errors.New("too many uploads have finished side by side")

// upload is one attempt at an attachment.
type upload struct {
	Attachment
	id       AttachmentID
	name     Salt // from its Identity, or zero
	repeated bool // an earlier call may have had its key
	// ctx ends with the attempt, or once no more of the file will be queued.
	ctx     context.Context
	giveUp  context.CancelCauseFunc
	calling *sync.Mutex // keeps the calls of Content and of Progress apart
	held    Position    // what the inbox last said that it has; under the transfer's lock
	found   Answer      // to its question; likewise
}

// isNamedBy reports whether what the inbox holds is a finished upload of the same identity.
func (u *upload) isNamedBy(held Position) bool { return u.name != Salt{} && held.Hash == Hash(u.name) }

func (s Secret) attachmentID(resumeKey string) AttachmentID {
	digest := sha256.Sum256(slices.Concat(s[:], []byte(resumeKey)))
	return AttachmentID(digest[:16])
}

// IsLastFile reports whether the last file that the state has a receipt for was the upload under a key.
func (s State) IsLastFile(resumeKey string) bool {
	return s.File.Hash == Hash(s.Secret.attachmentID(resumeKey))
}

// Attach is AttachAll for one file.
func (s *Stream) Attach(ctx context.Context, a Attachment) error {
	_, err := s.AttachAll(ctx, []Attachment{a}, nil)
	return err
}

// AttachAll sends files in order, beside the stream's own circuit, and returns how many are saved. An error is the outcome of the next,
// and its cause is that file's own, unless it is ErrClosed or ErrWentBack. onSaved, if set, is told of the files that the state has just gained.
func (s *Stream) AttachAll(ctx context.Context, files []Attachment, onSaved func([]Item)) (saved int, err error) {
	uploads := make([]upload, len(files))
	s.mu.Lock()
	for i, a := range files {
		uploads[i] = upload{Attachment: a, id: s.state.Secret.attachmentID(cmp.Or(a.ResumeKey, rand.Text())), repeated: s.mayRepeat(a.ResumeKey) || s.mayRepeat(a.Identity)}
		if a.Identity != "" {
			uploads[i].name = s.state.Secret.identityName(a.Identity)
		}
	}
	s.mu.Unlock()
	retried := false
	for again := false; saved < len(files) && err == nil; again = true {
		err = s.attach(ctx, slices.Clone(uploads[saved:]), again, func(items []Item) {
			if saved += len(items); onSaved != nil && len(items) > 0 {
				onSaved(items)
			}
		})
		mayArrive := err != nil && !errors.Is(err, ErrRefused)
		if err = s.unlessWorthRetry(ctx, err, again); err == nil && mayArrive {
			retried = true
		}
	}
	for i, a := range files {
		if i == saved {
			err = s.unattached(cmp.Or(a.Identity, a.ResumeKey), retried, err)
		} else if i < saved || !errors.Is(err, ErrRefused) {
			_ = s.unattached(cmp.Or(a.Identity, a.ResumeKey), false, nil) // which only notes the key
		}
	}
	return saved, s.Tell(err)
}

// unlessWorthRetry returns the outcome of an upload after that of an attempt, or nil if another may do better.
func (s *Stream) unlessWorthRetry(ctx context.Context, err error, asked bool) error {
	if errors.Is(err, errManyMarks) || errors.Is(err, ErrForgotten) && !asked {
		return nil
	} else if !errors.Is(err, ErrLost) {
		return err
	}
	switch loss := s.ownLoss(ctx); {
	case loss == nil: // the inbox has lost only what the application never had a receipt for
		return nil
	case errors.Is(err, ErrRefused):
		return refused(loss)
	default:
		return unknown(loss)
	}
}

// attach makes one attempt. again says that another has gone before it.
func (s *Stream) attach(ctx context.Context, uploads []upload, again bool, tell func([]Item)) (err error) {
	if err := uploads[0].check(); err != nil {
		return refused(err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var size int64
	for i := range uploads {
		size += uploads[i].Size
	}
	j, err := s.startJob(ctx, false, size, len(uploads) == 1 && size <= SmallFile)
	if err != nil {
		return refused(err)
	}
	defer func() { j.close(err) }()
	p := pipeline{j, make(chan *step, mostSteps), make(chan []byte, mostWindow/ChunkSize)}
	var unfed error
	go func() {
		defer close(p.queued)
		p.ask(uploads, again)
		for i := range uploads {
			u := &uploads[i]
			u.calling = new(sync.Mutex)
			u.ctx, u.giveUp = context.WithCancelCause(ctx)
			if err := p.feed(u); err != nil {
				unfed = refused(err)
				u.giveUp(unfed)
				return
			}
		}
	}()
	err = p.follow(tell)
	cancel()
	for range p.queued { // until no content is being read
	}
	return cmp.Or(err, unfed)
}

// pipeline reads and queues a job's files on one goroutine, while its caller's follows their answers.
type pipeline struct {
	*job
	queued chan *step
	spare  chan []byte // the memory of chunks that are saved
}

// ask finds out what the inbox has of the files that may have been begun, unless all of them together are small. That mostly takes no longer than the handshake does.
func (p pipeline) ask(uploads []upload, again bool) {
	var questions []*step
	for i := range uploads {
		if u := uploads[i]; u.Anew && !again { // which a question says by giving the upload its own ID for a name
			u.name = Salt(u.id)
			questions = append(questions, &step{upload: &u})
		}
		if u := &uploads[i]; u.Begun || p.size > SmallFile && (u.ResumeKey+u.Identity != "" || again) {
			questions = append(questions, &step{upload: u})
		}
	}
	p.mu.Lock()
	p.queue(questions...)
	p.mu.Unlock()
	for _, question := range questions {
		_, _ = p.take(p.caller, question) // the file's first piece meets any failure again
	}
}

// feed queues all of a file. The transfer leaves out what the inbox has by then said that it holds.
func (p pipeline) feed(u *upload) error {
	if err := u.check(); err != nil {
		return err
	}
	a, last, steps := u.Attachment, Position{}, []*step(nil)
	a.Content = lending{a.Content, p.turn}
	for chain := NewChain(p.State().Secret, u.id); last.Number < a.messages(); {
		var spare []byte
		if len(p.spare) > 0 && a.offset(last.Number+1)-a.offset(last.Number) == ChunkSize {
			spare = <-p.spare
		}
		u.calling.Lock()
		body, err := a.after(last.Number, spare)
		u.calling.Unlock()
		if err != nil {
			return err
		}
		next := &step{upload: u, after: last, position: chain.Next(last, body), body: body}
		// A small file goes whole, so that none which shares its circuit waits behind a part of it for room at the inbox.
		if steps, last = append(steps, next), next.position; a.Size > SmallFile || last.Number == a.messages() {
			if err := p.pass(steps...); err != nil {
				return err
			}
			steps = nil
		}
	}
	return nil
}

func (p pipeline) pass(steps ...*step) error {
	if err := p.add(steps...); err != nil {
		return err
	}
	for _, s := range steps {
		p.queued <- s
	}
	return nil
}

// follow adds each file to the stream's state once it is saved, and tells of those before it waits for more.
func (p pipeline) follow(tell func([]Item)) error {
	var items []Item
	defer func() { tell(items) }()
	for {
		if len(p.queued) == 0 {
			tell(items)
			items = nil
		}
		s, more := <-p.queued
		if !more {
			return nil
		} else if !closed(s.chunks) {
			tell(items)
			items = nil
		}
		if err := p.awaitAnswer(s); err != nil {
			return err
		}
		ends := s.position.Number == s.upload.messages()
		if ends || s.answer.Steps > 0 && s.answer.File == 0 {
			s.upload.calling.Lock()
			s.upload.report(s.position.Number)
			s.upload.calling.Unlock()
		}
		if ends {
			if err := p.finish(s); err != nil {
				return err
			}
			items = append(items, s.answer.item())
		}
	}
}

func (p pipeline) awaitAnswer(s *step) error {
	switch _, err := p.take(s.upload.ctx, s); {
	case err == nil:
		if len(s.body) == ChunkSize && len(p.spare) < cap(p.spare) {
			p.spare <- s.body
		}
		return nil
	case closed(s.chunks) && s.refused:
		return refusedError{s.failure, s.answer.Fenced}
	case p.caller.Err() == nil && errors.Is(err, context.Canceled) && s.upload.ctx.Err() != nil:
		return context.Cause(s.upload.ctx)
	default:
		return unknown(err)
	}
}

func (a Answer) item() Item { return Item{ItemFile, a.File, a.Print} }

// finish adds a whole attachment to the stream's state, after the answer to its last piece.
func (p pipeline) finish(last *step) error {
	s := p.parent
	p.mu.Lock()
	defer p.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case last.answer.File == 0 || last.answer.Held.Hash != last.position.Hash && !last.upload.isNamedBy(last.answer.Held):
		return unknown(fmt.Errorf("%w: a whole file did not count as finished", ErrProtocol))
	case s.loss != nil:
		return unknown(s.loss)
	case s.life.Err() != nil: // the application may have taken its last state
		return unknown(context.Cause(s.life))
	case s.state.Marks.Without(p.inherited).Len() >= MaxMarks/2:
		p.retired = true
		return errManyMarks
	}
	p.giveMarks()
	s.state.noteTransfer(last.answer.item(), last.upload.id)
	return nil
}
