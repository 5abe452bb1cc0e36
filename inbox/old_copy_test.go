package inbox

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lanternpost/internal/message"
)

func TestAnOldCopySkipsNoReplyAfterTwoRestores(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	old := r.asker()
	r.backUp()
	r.postMany(old.ID(), 1, "first")
	r.takeAll(r.resume(old))
	forward := r.snapshot()
	r.restore()
	r.postMany(old.ID(), 1, "rival")
	source := r.resume(old)
	r.takeAll(source)
	forward()
	source, _ = r.comeBack(stored(source))
	if got := r.takeAll(source); !slices.Equal(got, []string{"first"}) {
		t.Errorf("the old copy got %q", got)
	}
}

func TestAnOldCopyIsToldOfAnotherCopysLostFile(t *testing.T) {
	t.Parallel()
	r := newResender(t)
	old := stored(r.stream)
	r.backUp()
	r.attach("report")
	r.stream, _ = r.comeBack(old)
	if loss := r.after(r.restore); loss != (lossTold{Files: 1}) {
		t.Errorf("a saved file is gone, and the old copy was told %#v", loss)
	}
}

func TestAnOldCopyThatOnlyLookedIsToldOfAnotherCopysLostMessage(t *testing.T) {
	t.Parallel()
	r := newResender(t)
	old := stored(r.stream)
	r.backUp()
	check(r.send(r.stream, "tip"))
	r.stream, _ = r.comeBack(old)
	loss := r.after(r.restore)
	if loss != (lossTold{FirstMessage: 2, LastMessage: 2}) {
		t.Errorf("a saved message is gone, and the old copy was told %#v", loss)
	}
}

// The list turns over between the restores, so its base comes to be one from before a loss, and numbers are skipped.
func TestShortRestoresRepeatNothingAndAreToldExactly(t *testing.T) {
	t.Parallel()
	r := newResender(t)
	id := r.stream.State().ID()
	r.postMany(id, 2*message.MaxRecent, "earlier")
	r.takeAll(r.stream)
	for round := range 6 {
		r.stream = r.resume(stored(r.stream))
		check(r.send(r.stream, slices.Repeat([]string{"kept"}, 40)...))
		r.backUp()
		check(r.send(r.stream, "lost"))
		r.attach(fmt.Sprint("lost", round))
		last := r.stream.State().Saved.Number
		loss := r.after(r.restore)
		if again := r.takeAll(r.stream); again != nil || loss != (lossTold{FirstMessage: last, LastMessage: last, Files: 1}) {
			t.Fatalf("after restore %d the source was told %#v, and got %d repeats", round+1, loss, len(again))
		}
	}
}

// history is the truth about a copy of a store, or what a copy of a state has met of it.
type history struct{ sent, replies, told map[string]bool }

func (h history) clone() history {
	return history{maps.Clone(h.sent), maps.Clone(h.replies), maps.Clone(h.told)}
}

func lacking(has, wanted map[string]bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(wanted)), func(name string) bool { return has[name] })
}

type stateCopy struct {
	*keeper
	history
}

// visit connects a copy to a store that holds held, and has it take every reply.
func (r *restorable) visit(c *stateCopy, held history) {
	source, loss := c.connect()
	if gone := slices.DeleteFunc(lacking(held.sent, c.sent), func(name string) bool { return c.told[name] }); int(loss.Messages.Count()+loss.Files.Count()) != len(gone) {
		r.t.Fatalf("%q are gone, and a copy was told %#v", gone, loss)
	}
	for _, name := range lacking(held.sent, c.sent) {
		c.told[name] = true
	}
	for _, text := range r.takeAll(source) {
		c.replies[text] = true
	}
	if skipped := lacking(c.replies, held.replies); len(skipped) > 0 {
		r.t.Fatalf("a copy has passed %s", skipped[0])
	}
	c.state, c.sent = stored(source), maps.Clone(held.sent)
}

func TestNoCopyOfAStateSkipsAReplyOrMissesALoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random := newRestorable(t), rand.New(rand.NewPCG(seed, 0))
			held := history{map[string]bool{}, map[string]bool{}, map[string]bool{}}
			copies := []*stateCopy{{r.keeperOf(r.asker()), held.clone()}}
			held.sent["question"] = true
			backUp := func() func() {
				restore, then := r.snapshot(), held.clone()
				return func() { restore(); held = then.clone() }
			}
			backups := []func(){backUp()}
			for step := range 70 {
				c := copies[random.IntN(len(copies))]
				add := func(to map[string]bool, kind string) (names []string) {
					for i := range []int{1, 1, 2, 50, 70}[random.IntN(3+2*int(seed%2))] {
						names = append(names, fmt.Sprint(kind, step, ".", i))
						to[names[i]] = true
					}
					return names
				}
				switch random.IntN(12) {
				case 0:
					copies = append(copies[max(0, len(copies)-2):], &stateCopy{c.keeper.clone(), c.history.clone()})
				case 1, 2:
					backups = append(backups, backUp())
				case 3, 4:
					backups[max(0, len(backups)-1-random.IntN(4))]()
				case 5, 6:
					var posts []Outgoing
					for _, text := range add(held.replies, "reply") {
						posts = append(posts, Outgoing{Stream: c.state.ID(), Body: []byte(text)})
					}
					must(r.ReplyAll(r.ctx, posts))
				case 7, 8:
					r.visit(c, held)
					source := r.resume(c.state)
					if name := fmt.Sprint("file", random.IntN(6)); random.IntN(2) == 0 {
						must(source.AttachAll(r.ctx, []message.Attachment{file(name, []byte(name), name)}, func(items []message.Item) { must(c.ledger.NoteFiles(items)) }))
						held.sent[name], c.told[name] = true, false
					} else if texts := add(held.sent, "message"); r.send(source, texts...) != nil {
						r.wantError(source.Close(), message.ErrForked)
						source = r.resume(stored(source))
						check(r.send(source, texts...))
					}
					check(errors.Join(source.Flush(r.ctx), source.Close()))
					c.state = stored(source)
					r.visit(c, held)
				default:
					r.visit(c, held)
				}
			}
		})
	}
}
