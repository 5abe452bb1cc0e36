package message

import "slices"

// After a loss the inbox sends again every reply that it takes for untaken, and the service may post others
// again under new numbers. The stream passes over those that it has had, so the application's numbers differ from the inbox's.

// arrival is a reply that has yet to be taken.
type arrival struct {
	Reply
	repeat     bool // the application is not given it
	downloaded bool // the application has its file, which the inbox must be told first
	marked     bool // the state has a mark from after its arrival
}

// mayRepeat reports whether the inbox may send replies that are to be passed over.
func (s *State) mayRepeat() bool { return s.recent.beforeLoss > 0 || s.Taken.Number < s.Replay }

// WithRepeats returns the state for a stream whose application knows every reply that it has had, and so is given repeats too.
func (s State) WithRepeats() State {
	s.withRepeats = true
	return s
}

func (s *State) judge(reply Reply) arrival {
	if !s.mayRepeat() {
		return arrival{Reply: reply}
	}
	downloaded := s.recent.has(ReplyItem(ItemDownload, reply.Position))
	stale := reply.Withdrawn && (reply.Number <= s.Replay || reply.Hash == Hash{}) // without its ID, nobody could tell it from a repeat
	if s.withRepeats {
		return arrival{Reply: reply, repeat: stale}
	}
	repeat := downloaded || stale || s.recent.has(ReplyItem(ItemReply, reply.Position))
	return arrival{Reply: reply, repeat: repeat, downloaded: downloaded && reply.File != nil}
}

// passing is called with the lock held, as is all that follows. It reports whether the next reply is a repeat.
func (s *Stream) passing() bool { return len(s.replies) > 0 && s.replies[0].repeat }

// passRepeats takes the repeats that are next, up to a file whose download is yet to be confirmed again.
func (s *Stream) passRepeats() {
	for s.passing() && s.ctx.Err() == nil {
		if next := s.replies[0]; next.downloaded && next.Position != s.confirmedAgain {
			s.startConfirming(*next.File)
			return
		}
		s.passOver(s.takeOldest().Position)
		s.announce()
	}
}

// passOver moves on to a reply that the application is not given. It counts as kept once all before it are.
func (s *Stream) passOver(reply Position) {
	if s.state.Taken = reply; s.state.unkept == 0 {
		s.keepThrough(reply.Number)
	}
	s.wakeWriter()
}

func (s *Stream) startConfirming(file File) {
	if s.confirmingAgain {
		return
	}
	s.confirmingAgain = true
	go func() {
		err := s.Confirm(s.ctx, file)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.confirmingAgain = false; err != nil {
			s.end(err, nil)
			return
		}
		s.confirmedAgain = file.Reply
		s.passRepeats()
	}()
}

// run is where replies begin whose numbers go up together, at the application and at the inbox.
type run struct{ own, inboxes uint64 }

// noteRun takes the two numbers of a reply that has been received. Forgetting a run only delays a Keep.
func (s *Stream) noteRun(reply run) {
	if last := len(s.runs) - 1; last < 0 || reply.own-s.runs[last].own != reply.inboxes-s.runs[last].inboxes {
		s.runs = append(s.runs[max(0, len(s.runs)-WindowCount):], reply)
	}
}

// lastBefore returns the inbox's number for what precedes the oldest reply that is not kept, or zero if it has forgotten that.
func (s *Stream) lastBefore(unkept uint64) uint64 {
	for i, run := range slices.Backward(s.runs) {
		if run.own <= unkept {
			s.runs = s.runs[i:]
			return run.inboxes + unkept - run.own - 1
		}
	}
	return 0
}
