package inbox

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lanternpost/internal/message"
)

// markWorld is one connection, with a store that is restored under it. A mark stands for a set of changes, as bits.
type markWorld struct {
	sessionMarks
	random  *rand.Rand
	holds   map[message.Mark]uint64
	drawn   []message.Mark
	newest  message.Mark
	source  message.MarkSet
	relied  uint64                 // the changes that the source has been told of
	pending uint64                 // and those that go with the next frames
	running [2]message.Replacement // the saver's transaction and the sender's
	busy    [2]bool
}

func (w *markWorld) changesOf(set message.MarkSet) (changes uint64) {
	for mark := range set.All() {
		changes |= w.holds[mark]
	}
	return changes
}

func (w *markWorld) change() {
	before := w.holds[w.newest]
	w.newest = w.newest.Next()
	w.holds[w.newest], w.drawn = before|1<<len(w.drawn), append(w.drawn, w.newest)
}

// transact begins a transaction, unless the store lacks a mark, or else ends the one that has begun.
func (w *markWorld) transact(who int) {
	if done := w.running[who]; w.busy[who] {
		w.replace(done.Checked, message.Standing{Mark: done.Newest})
		w.busy[who], w.pending = false, w.pending|w.holds[done.Newest]
	} else if w.changesOf(w.set)&^w.holds[w.newest] == 0 {
		w.running[who], w.busy[who] = message.Replacement{Newest: w.newest, Checked: w.set}, true
	}
}

// hear returns how many frames the source has applied.
func (w *markWorld) hear(t *testing.T) int {
	frames := w.tell(0)
	for _, frame := range frames {
		change := must(message.ParseReplacement(append(message.Encode(nil, frame.Fields), frame.Payload...)))
		if w.changesOf(change.Checked)&^w.holds[change.Newest] != 0 {
			t.Fatal("a mark replaces one that it does not stand for")
		}
		w.source = w.source.Replace(change.Checked, change.Newest)
	}
	w.relied |= w.pending
	return len(frames)
}

func TestAConnectionsMarksStandForAllThatItsSourceWasTold(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2000) {
		w := &markWorld{random: rand.New(rand.NewPCG(seed, 7)), holds: map[message.Mark]uint64{}}
		restores := seed%2 == 0
		for len(w.drawn) < 30 {
			switch step := w.random.IntN(40); {
			case step < 8:
				w.change()
			case step < 28:
				w.transact(step % 2)
			case step < 33: // an upload ends
				w.change()
				w.source, w.relied = w.source.With(message.SetOf(w.newest)), w.relied|w.holds[w.newest]
				w.show(message.SetOf(w.newest))
			case step < 39:
				w.hear(t)
			case restores && len(w.drawn) > 0:
				w.newest = w.drawn[w.random.IntN(len(w.drawn))]
			}
			if w.relied&^(w.changesOf(w.source)&w.changesOf(w.set)) != 0 || len(w.untold) > w.set.Len()+1 {
				t.Fatalf("seed %d: a loss would go unseen, or frames pile up", seed)
			}
		}
		if restores {
			continue
		}
		for who := range 2 {
			if w.busy[who] {
				w.transact(who)
			}
		}
		w.transact(0)
		w.transact(0)
		if w.hear(t); w.source != message.SetOf(w.newest) || w.set != w.source {
			t.Fatalf("seed %d: at rest the source has %d marks, and the inbox %d", seed, w.source.Len(), w.set.Len())
		}
		w.transact(0)
		if w.transact(0); w.hear(t) != 0 {
			t.Fatalf("seed %d: the source is told of no change", seed)
		}
	}
}

func TestASourceThatShowsMarksAndDoesNotReadHoldsOneFrame(t *testing.T) {
	t.Parallel()
	var marks sessionMarks
	var mark message.Mark
	for range 10 * message.MaxMarks {
		mark = mark.Next()
		marks.show(message.SetOf(mark))
		marks.replace(marks.set, message.Standing{Mark: mark})
	}
	sizes := []int{len(marks.untold), marks.set.Len(), marks.unanswered.Len(), marks.known.Len(), marks.untold[0].Checked.Len()}
	if !slices.Equal(sizes, []int{1, 1, 0, message.MaxMarks, message.MaxMarks - 1}) {
		t.Errorf("the connection holds %v", sizes)
	}
}
