package page

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost"
	"lanternpost/internal/conversation"
)

// watchStep is the time between two looks at what other programs have done to the conversation.
const watchStep = time.Second

// watchOthers keeps the board true while commands use the conversation too.
func (s *session) watchOthers() {
	beginReceiving := sync.OnceFunc(s.receiving.wake)
	for {
		select {
		case <-s.watching.Done():
			return
		case <-time.After(watchStep):
		}
		s.mu.RLock()
		phase, opened := s.board.phase(), s.talk != nil
		s.mu.RUnlock()
		switch {
		case phase == phaseForgetting || phase == phaseForgotten:
			return
		case opened:
			s.followFile(beginReceiving)
		case phase != phaseInvitation && phase != phaseNew && s.isNew():
			s.loseFile()
		}
	}
}

func (s *session) followFile(beginReceiving func()) {
	s.looking.Lock()
	err := s.lookAtFile() // any other failure is for the jobs to tell
	used, outbox := s.file.Used(), s.file.Queued()
	s.looking.Unlock()
	switch {
	case errors.Is(err, conversation.ErrReplaced):
		s.blankPage(phaseForgetting)
	case errors.Is(err, lanternpost.ErrConversationGone):
		s.loseFile()
	case used:
		_ = s.whileOpen(func() error {
			beginReceiving()
			s.board.dropMovedFiles()
			return s.followOutbox(outbox)
		})
	}
}

// loseFile follows a file that is erased or out of reach, or has another passphrase, or has a locked one in its place.
func (s *session) loseFile() {
	s.mu.RLock()
	missing, away, opened := s.isNew(), s.home.IsAway(), s.talk != nil
	s.mu.RUnlock()
	if missing && !away {
		s.blankPage(phaseForgetting) // a command cannot erase the state of a client that is running
	} else if opened || !away { // a locked page shows nothing, and can wait for its disk
		s.blankPage(phaseClosed)
	}
}

// blankPage ends the use of a conversation that a command has taken away.
func (s *session) blankPage(phase string) {
	_ = s.stop(func() error {
		if now := s.board.phase(); now != phase && now != phaseForgetting && now != phaseForgotten {
			s.erased, s.closed = phase == phaseForgetting, phase == phaseClosed
			s.board.clear(phase)
		}
		return s.leave(nil)
	})
}

// checkReporters reloads now, and keeps a letter from being sealed for others than the user was shown, or their newsroom has signed for.
func (s *session) checkReporters(now *conversation.File) error {
	if err := now.Reload(); err != nil || slices.Equal(now.Reporters, s.opened.Reporters) || s.hasOwnNewsroom(now) {
		return err
	}
	return errors.New("another program has given this conversation new reporters: copy your message, and start again with the new invitation")
}

func (s *session) hasOwnNewsroom(now *conversation.File) bool {
	return now.Newsroom.Stamp.SharesKey(s.opened.Newsroom.Stamp)
}

// showReporters needs s.looking.
func (s *session) showReporters() {
	if !s.hasOwnNewsroom(s.file) {
		return
	}
	names, news := s.file.Reporters.Names(), s.file.ReporterNews()
	if known, _ := s.board.read(func(v *view) bool { return slices.Equal(v.Reporters, names) && v.News == news }); !known {
		s.board.set(func(v *view) { v.Reporters, v.News = names, news })
	}
}

// showSetbacks needs s.looking.
func (s *session) showSetbacks() {
	words := conversation.DescribeSetbacks(s.file.SetbacksToldSince(&s.opened.Conversation), s.opened.InMemory())
	if known, _ := s.board.read(func(v *view) bool { return words == "" || strings.Contains(v.WentBack, words) }); !known {
		s.board.set(func(v *view) { v.WentBack = strings.TrimSpace(v.WentBack + "\n" + words) })
	}
}

// lookAtFile reloads s.file, and needs s.looking. It takes in the losses that any program has passed.
func (s *session) lookAtFile() error {
	if err := s.file.Reload(); err != nil {
		return err
	} else if err := s.takeLosses(); err != nil {
		return err
	}
	s.showReporters()
	s.showSetbacks()
	return s.takeReturned()
}

// takeReturned calls saved again the lost letters that a later backup has brought back.
func (s *session) takeReturned() error {
	isLost := func(e entry) bool { return e.Status == statusLost && !e.doubted }
	anyLost := false
	s.board.read(func(v *view) bool { anyLost = slices.ContainsFunc(v.Entries, isLost); return true })
	if !anyLost || s.records == s.file.Records() {
		return nil
	}
	gone, err := s.file.Gone()
	if err != nil {
		return err
	}
	statusOf, err := s.judgeByLedger(gone)
	if err != nil {
		return err
	}
	s.records = s.file.Records()
	s.board.set(func(v *view) {
		for i := range v.Entries {
			if e := &v.Entries[i]; isLost(*e) && v.Loss == nil && statusOf(e) == statusSaved {
				v.mark(e, statusSaved)
			}
		}
	})
	return nil
}

func (s *session) takeLosses() error {
	if s.file.State.Losses <= s.losses {
		return nil
	}
	gone, err := s.file.Gone()
	if err != nil {
		return err
	}
	statusOf, err := s.judgeByLedger(gone)
	if err != nil {
		return err
	}
	outbox := s.file.Queued()
	s.losses = s.file.State.Losses
	s.board.set(func(v *view) {
		if v.Loss != nil && new(v.Loss.parts()).Within(gone).Harmless() { // a newer backup has come first
			v.Loss = nil
		}
		v.dropDoubts()
		for i := range v.Entries {
			if e := &v.Entries[i]; slices.Contains(outbox, e.Letter) { // its receipts may be from either side of the loss
				v.requeue(e)
				e.ticket = s.file.TicketOf(e.Letter)
			} else if e.Status == statusSaved {
				v.mark(e, statusOf(e))
			}
		}
	})
	return nil
}
