package inbox

import (
	"errors"
	"fmt"
	"testing"

	"lanternpost/internal/message"
)

// These streams have had more files or replies than the store remembers.
const beyondMemory = message.WindowCount + 16

func TestALostFileIsToldHoweverManyTheStreamHasHad(t *testing.T) {
	for name, c := range map[string]struct{ beforeMonday, beforeTuesday int }{
		"before both backups": {beyondMemory, 2},
		"between the backups": {1, beyondMemory},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRestorable(t)
			source := r.source()
			attach := func(count int) {
				for range count {
					check(source.Attach(r.ctx, file("file", noise(1), "")))
				}
			}
			attach(1)
			oldCopy := stored(source)
			attach(c.beforeMonday)
			monday := r.snapshot()
			attach(c.beforeTuesday)
			tuesday := r.snapshot()
			check(source.Close())
			if _, loss := r.comeBack(oldCopy); loss != (message.LossError{}) {
				t.Errorf("with no restore, an old copy of the state is told: %v", &loss)
			}

			monday()
			source, _ = r.comeBack(stored(source))
			attach(1)
			check(source.Close())
			tuesday()
			source, loss := r.comeBack(stored(source))
			if loss.Files == 0 {
				t.Error("the file that was saved after the first restore is lost untold")
			}
			check(source.Close())
			if _, loss = r.comeBack(stored(source)); loss != (message.LossError{}) {
				t.Errorf("the source is told again: %v", &loss)
			}
		})
	}
}

// The source has taken five replies, and the store has since deleted the fifth, and forgotten its tag.
func TestAForgottenReplyVouchesForNoneBeforeIt(t *testing.T) {
	for _, c := range []struct {
		backedUp int // of the five, or else the others' numbers go to new replies
		deleted  []uint64
		next     uint64
	}{
		{5, []uint64{5}, 6},
		{5, []uint64{1, 3, 4, 5}, 6},
		{0, []uint64{5}, 1},
		{2, []uint64{5}, 3},
		{3, []uint64{1, 2, 5}, 4},
		{3, []uint64{2, 5}, 4},
		{0, []uint64{1, 2, 3, 4, 5}, 6},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			r := newRestorable(t)
			source := r.source()
			check(errors.Join(r.send(source, "hello"), source.Close()))
			id := source.State().ID()
			post := func(count int, text string) {
				for range count {
					must(r.Reply(r.ctx, id, []byte(text), ""))
				}
			}
			post(c.backedUp, "shared")
			r.backUp()
			post(5-c.backedUp, "lost")
			source = r.resume(stored(source))
			for range 5 {
				must(source.Receive(r.ctx))
			}
			check(source.Close())
			r.restore()
			post(beyondMemory, "new")
			for _, number := range c.deleted {
				check(r.Withdraw(r.ctx, id, number))
			}

			source, loss := r.comeBack(stored(source))
			if c.backedUp == 5 && (source.State().Losses > 0 || loss != message.LossError{}) {
				t.Errorf("nothing is lost, and the source is told: %v", &loss)
			}
			for _, reply := range must(r.Replies(r.ctx, id, 0, 5)) {
				if reply.Taken && string(reply.Body) == "new" {
					t.Errorf("reply %d counts as taken", reply.Number)
				}
			}
			must(source.Receive(r.ctx))
			if got := source.State().Taken.Number; got != c.next {
				t.Errorf("the source goes on with reply %d", got)
			}
		})
	}
}

// A reply whose tag is forgotten leaves a hole in what its source recalls, and a backup still knows that tag.
func TestAReplyWithoutATagMakesNoLaterOneRepeat(t *testing.T) {
	for _, c := range []struct{ unsaved, afterwards int }{{0, 0}, {0, 1}, {1, 0}, {1, 1}, {1, 5}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			checkReplyWithoutATag(t, c.unsaved, beyondMemory, c.afterwards)
		})
	}
}

func checkReplyWithoutATag(t *testing.T, unsaved, backlog, afterwards int) {
	r := newRestorable(t)
	source := r.source()
	check(errors.Join(r.send(source, "hello"), source.Close()))
	id := source.State().ID()
	post := func(count int, text string) {
		for range count {
			must(r.Reply(r.ctx, id, []byte(text), ""))
		}
	}
	post(2, "first")
	r.restart()
	post(1, "third")
	r.backUp()
	if unsaved == 0 {
		r.restart() // or else the backup ends within a series
	}
	check(r.Withdraw(r.ctx, id, 2))
	post(backlog, "lost")
	source = r.resume(stored(source))
	for range 3 + backlog {
		must(source.Receive(r.ctx))
	}
	check(source.Close())
	r.restore()
	post(afterwards, "new")
	source, _ = r.comeBack(stored(source))
	post(1, "new")
	if reply := must(source.Receive(r.ctx)); string(reply.Body) != "new" || source.State().Taken.Number != 4 {
		t.Errorf("the source goes on with reply %d, %q", source.State().Taken.Number, reply.Body)
	}
}
