package inbox

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/accept"
	"lanternpost/internal/message"
)

const (
	// helloTimeout covers a source that keeps a fresh circuit while its old one drains.
	helloTimeout = time.Minute
	// chunkTimeout is how long 64 KiB may take, in either direction.
	chunkTimeout = time.Minute
	// refusalLinger lets a refusal arrive, which closing on unread input would reset away.
	refusalLinger = 10 * time.Second
	// readAhead is how much a connection reads while its last batch is being saved.
	readAhead = 512 << 10
)

// session is one connection from a source. While idle it has one goroutine, the
// reader. A saver and a replier start when there is work for them.
type session struct {
	// Fixed once the hello is read.
	in      *Inbox
	ctx     context.Context
	raw     net.Conn
	secure  net.Conn
	helpers sync.WaitGroup
	stream  StreamID

	writing sync.Mutex

	mu       sync.Mutex
	progress sync.Cond   // the saver took the batch or stopped, or the session ended
	batch    store.Batch // what the saver takes next
	loan     loan        // the batch's
	due      bool        // the batch has something to save
	saving   bool
	welcomed bool
	ended    bool // nothing more is saved or sent
	replies  replyWindow
}

func (in *Inbox) converse(ctx context.Context, raw net.Conn) {
	s := &session{in: in, ctx: ctx, raw: raw, secure: accept.TLS(raw, in.tls)}
	s.progress.L = &s.mu
	defer s.finish()

	code, refusing := errors.AsType[message.Code](s.read())
	s.mu.Lock()
	for s.saving {
		s.progress.Wait()
	}
	s.mu.Unlock()
	if refusing {
		s.refuse(message.Refusal{Code: code})
		_, _ = io.Copy(io.Discard, raw)
	}
}

func (s *session) finish() {
	s.end()
	s.raw.Close()
	s.in.unsubscribe(s)
	s.helpers.Wait()
	s.in.memory.repay(&s.loan)
}

// end reports whether this call was the one that ended the session.
func (s *session) end() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	ended := s.ended
	s.ended = true
	s.progress.Broadcast()
	return !ended
}

func (s *session) refuse(refusal message.Refusal) {
	if !s.end() {
		return
	}
	if s.ctx.Err() == nil {
		s.in.warn(refusal.Code)
	}
	s.write(message.Frame{Kind: message.KindRefusal, Fields: refusal})
	time.AfterFunc(refusalLinger, func() { s.raw.Close() })
}

// write closes the connection if it fails, which the reader then notices.
func (s *session) write(frames ...message.Frame) {
	size := 0
	for _, frame := range frames {
		size += len(frame.Payload)
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	_ = s.raw.SetWriteDeadline(time.Now().Add(chunkTimeout * time.Duration(1+size/message.ChunkSize)))
	if err := message.WriteFrames(s.secure, frames...); err != nil {
		s.raw.Close()
	}
}

func (s *session) readHello() (message.Hello, error) {
	_ = s.raw.SetDeadline(time.Now().Add(helloTimeout))
	kind, body, err := message.ReadFrame(s.secure, func(size int) error {
		if size > smallPiece {
			return message.ErrProtocol
		}
		return nil
	})
	if err != nil {
		return message.Hello{}, err
	}
	_ = s.raw.SetDeadline(time.Time{})
	if kind != message.KindHello || len(body) == 0 {
		return message.Hello{}, message.ErrProtocol
	} else if body[0] != message.Version {
		return message.Hello{}, message.ErrVersion
	}
	hello, _, err := message.Decode[message.Hello](body)
	return hello, err
}

// read runs until the connection fails, or until it has a Code to refuse with.
func (s *session) read() error {
	// The handshake needs a deep stack, which an idle connection should not keep.
	var hello message.Hello
	var err error
	var greeting sync.WaitGroup
	greeting.Go(func() { hello, err = s.readHello() })
	if greeting.Wait(); err != nil {
		return err
	}
	s.stream = hello.ID()
	s.batch = store.Batch{Stream: s.stream, Expiry: hello.Expiry, Attachment: hello.Attachment, After: hello.Saved, Taken: hello.Taken}
	s.replies.sent = hello.Taken.Number
	if hello.Attachment == (message.AttachmentID{}) {
		s.in.subscribe(s)
	}
	s.mu.Lock()
	s.save()
	s.mu.Unlock()

	var arriving loan
	defer s.in.memory.repay(&arriving)
	piece := func(size int) error {
		if !s.in.memory.borrow(s.ctx, &arriving, size) {
			return message.ErrBusy
		}
		if size > smallPiece {
			return s.raw.SetReadDeadline(time.Now().Add(chunkTimeout))
		}
		return nil
	}
	chain, last := message.NewChain(hello.Secret, hello.Attachment), hello.Saved
	for err == nil {
		var kind message.Kind
		var body []byte
		if kind, body, err = message.ReadFrame(s.secure, piece); err != nil {
			break
		}
		if arriving.bulk > 0 {
			_ = s.raw.SetReadDeadline(time.Time{})
		}
		switch kind {
		case message.KindMessage:
			last = chain.Next(last, body)
			err = s.onMessage(store.Incoming{Position: last, Body: body}, &arriving)
		case message.KindTaken:
			err = s.onTaken(body)
			s.in.memory.repay(&arriving)
		default:
			err = message.ErrProtocol
		}
	}
	return err
}

func (s *session) onMessage(incoming store.Incoming, arriving *loan) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended {
		return message.ErrBusy // already refused, so this only starts the discarding
	}
	s.batch.Messages = append(s.batch.Messages, incoming)
	s.loan.add(*arriving)
	*arriving = loan{}
	s.save()
	for !s.ended && (s.loan.small+s.loan.bulk >= readAhead || len(s.batch.Messages) >= message.WindowCount) {
		s.progress.Wait()
	}
	return nil
}

// save is called with the lock held. It sees to it that the batch is saved.
func (s *session) save() {
	s.due = true
	if !s.saving && !s.ended {
		s.saving = true
		s.helpers.Go(s.runSaver)
	}
}

func (s *session) runSaver() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.due && !s.ended {
		batch, borrowed, first := s.batch, s.loan, !s.welcomed
		if count := len(batch.Messages); count > 0 {
			s.batch.After = batch.Messages[count-1].Position
		}
		s.batch.Messages, s.batch.Taken, s.loan, s.due = nil, message.Position{}, loan{}, false
		s.progress.Broadcast()
		s.mu.Unlock()

		outcome, err := s.in.store.Append(s.ctx, batch)
		s.in.memory.repay(&borrowed)
		s.answer(batch.After, outcome, first, err)

		s.mu.Lock()
		s.welcomed = true
		if first {
			s.replies.due = s.replies.due || outcome.Replies > s.replies.sent
			s.sendReplies()
		}
	}
	s.saving = false
	s.progress.Broadcast()
}

func (s *session) answer(after message.Position, outcome store.Outcome, first bool, err error) {
	if err != nil {
		s.refuse(message.Refusal{Code: message.ErrBusy})
		return
	}
	frames := make([]message.Frame, 0, 2)
	if first && outcome.Refusal == 0 {
		frames = append(frames, message.Frame{Kind: message.KindWelcome, Fields: outcome.Welcome})
	}
	if outcome.Saved != after {
		frames = append(frames, message.Frame{Kind: message.KindReceipt, Fields: outcome.Saved})
	}
	s.write(frames...)
	if outcome.Refusal != 0 {
		s.refuse(message.Refusal{Code: outcome.Refusal, Held: outcome.Held})
	}
}
