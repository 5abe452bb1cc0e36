package page

import (
	"cmp"
	"errors"
	"reflect"
	"sync"

	"lanternpost"
	"lanternpost/internal/message"
)

var (
	errUnacknowledged = errors.New("the user has yet to see what the inbox has lost")
	errNoLoss         = errors.New("that is not the loss that is being shown")
)

// loss is what a restored inbox lacks. It never changes.
type loss struct {
	ID       uint64 `json:"id"`
	Messages gone   `json:"messages"`
	Files    gone   `json:"files"`

	earlier uint32 // how many the conversation had passed
}

type gone struct {
	Runs      message.Runs `json:"gone"`
	Unchecked message.Runs `json:"unchecked,omitempty"`
}

// goneOf has no runs appear as a list, and not as null.
func goneOf(runs, unchecked message.Runs) gone {
	return gone{append(message.Runs{}, runs...), unchecked}
}

func (l *loss) parts() lanternpost.Loss {
	return lanternpost.Loss{Messages: l.Messages.Runs, Files: l.Files.Runs, UncheckedMessages: l.Messages.Unchecked, UncheckedFiles: l.Files.Unchecked}
}

func (l *loss) repeats(other *loss) bool {
	return other != nil && reflect.DeepEqual(*other, loss{other.ID, l.Messages, l.Files, l.earlier})
}

// judge returns what gives the status of a letter that has been saved, if some parts are gone. It needs s.looking.
func (s *session) judge(gone lanternpost.Loss) (statusOf func(*entry) string, _ error) {
	if gone.Harmless() {
		return func(*entry) string { return statusSaved }, nil
	}
	partsOf, err := s.file.PartsOf()
	return func(e *entry) string {
		parts := partsOf(e.ticket)
		if parts.Harmless() { // it left the outbox unseen
			parts.Messages = message.RunsOf(e.Message)
			for _, f := range e.Files {
				parts.Files = parts.Files.With(message.RunsOf(f.Number))
			}
		}
		if parts.Harmless() { // an earlier release has kept no numbers, so any of them may be its own
			return statusUnchecked
		} else if named := gone.Within(parts); named.Harmless() {
			return statusSaved
		} else if named.Messages == nil && named.Files == nil {
			return statusUnchecked
		}
		return statusLost
	}, err
}

// judgeByLedger is judge for all that the conversation has been told is gone. It knows a text by its print, since another computer's may have its number.
func (s *session) judgeByLedger(gone lanternpost.Loss) (statusOf func(*entry) string, _ error) {
	byNumbers, err := s.judge(gone)
	if err != nil || gone.Harmless() {
		return byNumbers, err
	}
	byFiles, err := s.judge(lanternpost.Loss{Files: gone.Files, UncheckedFiles: gone.UncheckedFiles})
	textOf, unread := s.file.GoneTextOf()
	return func(e *entry) string {
		switch text, known := textOf(e.ticket); {
		case !known:
			return byNumbers(e)
		case text.Messages != nil:
			return statusLost
		case text.UncheckedMessages != nil && byFiles(e) != statusLost:
			return statusUnchecked
		}
		return byFiles(e)
	}, cmp.Or(err, unread)
}

// tellLoss fails until a caller has acknowledged this very loss. So the conversation tells it again, even to the next process.
func (s *session) tellLoss(told *lanternpost.Loss) error {
	s.looking.Lock()
	defer s.looking.Unlock()
	if err := s.lookAtFile(); err != nil {
		return err
	}
	statusOf, err := s.judge(*told)
	if err != nil {
		return err
	}
	return s.board.showLoss(told, s.file.State.Losses, statusOf)
}

func (b *board) showLoss(told *lanternpost.Loss, earlier uint32, statusOf func(*entry) string) error {
	err := errUnacknowledged
	b.set(func(v *view) {
		l := &loss{v.Version, goneOf(told.Messages, told.UncheckedMessages), goneOf(told.Files, told.UncheckedFiles), earlier}
		for i := range v.Entries {
			switch e := &v.Entries[i]; {
			case e.Status == statusQueued:
				v.requeue(e)
			case e.Status == statusSaved || e.doubted:
				e.doubted = true
				v.mark(e, statusOf(e))
			}
		}
		if l.repeats(b.acknowledged) {
			b.acknowledged, err = nil, nil
		} else if !l.repeats(v.Loss) {
			v.Loss = l
		}
	})
	return err
}

// watchLoss returns what takes back the loss that is now told, once a later connection has found none. A newer backup can undo it.
func (s *session) watchLoss() (foundNone func()) {
	var told *loss
	isTold := func(v *view) bool { return told == cmp.Or(v.Loss, s.board.acknowledged) }
	s.board.read(func(v *view) bool { told = cmp.Or(v.Loss, s.board.acknowledged); return true })
	return sync.OnceFunc(func() {
		s.looking.Lock()
		defer s.looking.Unlock()
		if told == nil || s.lookAtFile() != nil || s.file.State.Losses != told.earlier {
			return
		}
		s.board.set(func(v *view) {
			if isTold(v) {
				v.Loss, s.board.acknowledged = nil, nil
				v.dropDoubts()
			}
		})
	})
}

func (v *view) dropDoubts() {
	for i := range v.Entries {
		if e := &v.Entries[i]; e.doubted {
			e.doubted = false
			v.mark(e, statusSaved)
		}
	}
}

func (s *session) acknowledgeLoss(id uint64) error {
	err := errNoLoss
	s.board.set(func(v *view) {
		if v.Loss != nil && v.Loss.ID == id {
			s.board.acknowledged, v.Loss, err = v.Loss, nil, nil
			s.sending.wake()
			s.receiving.wake()
		}
	})
	return err
}
