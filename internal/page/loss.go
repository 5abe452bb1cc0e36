package page

import (
	"cmp"
	"errors"
	"reflect"
	"slices"
	"sync"

	"lanternpost"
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
	Runs   [][2]uint64 `json:"gone"`
	Unsure uint64      `json:"unsure"`
}

func goneOf(told lanternpost.Gone) gone {
	g := gone{Unsure: max(told.Unsure, told.Others)}
	for _, run := range told.Runs {
		g.Runs = append(g.Runs, run)
	}
	return g
}

// besideOutbox leaves out what the outbox sends again, since the user would deliver that twice.
func besideOutbox(told lanternpost.Gone) gone {
	told.Runs = lanternpost.Gone{Runs: told.Runs, Queued: told.Queued}.ToSendAgain()
	return goneOf(told)
}

// statusOf returns what has become of a saved part. Its number is zero if an earlier run had the receipt.
func (g gone) statusOf(number uint64) string {
	switch {
	case slices.ContainsFunc(g.Runs, func(run [2]uint64) bool { return run[0] <= number && number <= run[1] }):
		return statusLost
	case number <= g.Unsure:
		return statusUnsure
	}
	return statusSaved
}

func (l *loss) statusOf(letter entry) string {
	var parts []string
	if letter.Text != "" {
		parts = append(parts, l.Messages.statusOf(letter.Message))
	}
	for _, f := range letter.Files {
		parts = append(parts, l.Files.statusOf(f.Number))
	}
	for _, worst := range []string{statusLost, statusUnsure} {
		if slices.Contains(parts, worst) {
			return worst
		}
	}
	return statusSaved
}

func (l *loss) repeats(other *loss) bool {
	return other != nil && reflect.DeepEqual(*other, loss{other.ID, l.Messages, l.Files, l.earlier})
}

// tellLoss fails until a caller has acknowledged this very loss. So the conversation tells it again, even to the next process.
func (s *session) tellLoss(told *lanternpost.Loss) error {
	s.looking.Lock()
	defer s.looking.Unlock()
	if err := s.lookAtFile(); err != nil {
		return err
	}
	return s.board.showLoss(told, s.file.State.Losses)
}

func (b *board) showLoss(told *lanternpost.Loss, earlier uint32) error {
	if told.Harmless() {
		return nil
	}
	err := errUnacknowledged
	b.set(func(v *view) {
		l := &loss{v.Version, besideOutbox(told.GoneMessages), besideOutbox(told.GoneFiles), earlier}
		for i := range v.Entries {
			switch e := &v.Entries[i]; {
			case e.Status == statusQueued:
				v.requeue(e)
			case e.Status == statusSaved || e.doubted:
				e.doubted = true
				v.mark(e, l.statusOf(*e))
			}
		}
		if l.repeats(&loss{earlier: earlier}) && (told.GoneMessages.Queued != nil || told.GoneFiles.Queued != nil) {
			v.Loss, b.acknowledged, err = nil, nil, nil
		} else if l.repeats(b.acknowledged) {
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
