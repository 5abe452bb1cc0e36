package inbox

import (
	"slices"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

const repliesAtOnce = 64

// replyWindow is a session's replies on their way. It is under the session's lock.
type replyWindow struct {
	sent     uint64 // the number of the last
	inFlight []sentReply
	bytes    int
	due      bool // the store may have more
	running  bool
}

type sentReply struct {
	position message.Position
	size     int
}

func (w *replyWindow) open() bool { return message.WindowOpen(len(w.inFlight), w.bytes) }

func (in *Inbox) subscribe(s *session) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.sessions[s.stream] = append(in.sessions[s.stream], s)
}

func (in *Inbox) unsubscribe(s *session) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.sessions[s.stream] = slices.DeleteFunc(in.sessions[s.stream], func(other *session) bool { return other == s })
	if len(in.sessions[s.stream]) == 0 {
		delete(in.sessions, s.stream)
	}
}

// onReply wakes a stream's sessions, or for the zero ID all sessions.
func (in *Inbox) onReply(stream StreamID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	wake := func(sessions []*session) {
		for _, s := range sessions {
			s.mu.Lock()
			s.replies.due = true
			s.sendReplies()
			s.mu.Unlock()
		}
	}
	if stream != (StreamID{}) {
		wake(in.sessions[stream])
		return
	}
	for _, sessions := range in.sessions {
		wake(sessions)
	}
}

func (s *session) onTaken(body []byte) error {
	number, _, err := message.Decode[uint64](body)
	s.mu.Lock()
	defer s.mu.Unlock()
	w := &s.replies
	if err != nil || number > w.sent {
		return message.ErrProtocol
	}
	for len(w.inFlight) > 0 && w.inFlight[0].position.Number <= number {
		s.batch.Taken = w.inFlight[0].position
		w.bytes -= w.inFlight[0].size
		w.inFlight = w.inFlight[1:]
		s.save()
	}
	s.sendReplies()
	return nil
}

func (s *session) mayReply() bool { return s.replies.due && s.replies.open() && s.welcomed && !s.ended }

// sendReplies is called with the lock held. It starts the replier if there is work.
func (s *session) sendReplies() {
	if s.mayReply() && !s.replies.running {
		s.replies.running = true
		s.helpers.Go(s.runReplier)
	}
}

func (s *session) runReplier() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.mayReply() {
		s.replies.due = false
		after := s.replies.sent
		s.mu.Unlock()
		replies, err := s.in.store.Replies(s.ctx, s.stream, after, repliesAtOnce)
		if err != nil || !s.forward(replies) {
			s.refuse(message.Refusal{Code: message.ErrBusy})
		}
		s.mu.Lock()
	}
	s.replies.running = false
}

// forward writes as many replies as the window allows, if there is memory to wait with them.
func (s *session) forward(replies []store.Reply) bool {
	var borrowed loan
	defer s.in.memory.repay(&borrowed)
	size := 0
	for _, reply := range replies {
		size += len(reply.Body)
	}
	if !s.in.memory.borrow(s.ctx, &borrowed, size) {
		return false
	}
	var frames []message.Frame
	s.mu.Lock()
	for w := &s.replies; len(replies) > 0; replies = replies[1:] {
		reply := replies[0]
		if w.due = true; !w.open() {
			break
		}
		w.sent, w.bytes = reply.Number, w.bytes+len(reply.Body)
		w.inFlight = append(w.inFlight, sentReply{reply.Position, len(reply.Body)})
		frame := message.Frame{Kind: message.KindReply, Fields: reply.Position, Payload: reply.Body}
		if reply.Withdrawn {
			frame.Kind = message.KindWithdrawn
		}
		frames = append(frames, frame)
	}
	s.mu.Unlock()
	s.write(frames...)
	return true
}
