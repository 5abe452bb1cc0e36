package inbox

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

// sendKeyed returns the text's entry.
func (r *rig) sendKeyed(source *message.Stream, key, text string) message.Entry {
	r.t.Helper()
	delivery := must(source.SendKeyed(r.ctx, key, []byte(text)))
	check(delivery.Wait(r.ctx))
	return delivery.Entry()
}

func (r *rig) list(source *message.Stream, after message.Tally) []message.Entry {
	entries := must(source.List(r.ctx, after)).Entries
	slices.SortFunc(entries, func(a, b message.Entry) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Number, b.Number))
	})
	return slices.Compact(entries)
}

func TestANameIsSavedOnceHoweverLateItComesAgain(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"tip", string(noise(3 * message.ChunkSize))} {
		r := newRig(t, onDisk(vfs.NewMem()), Config{})
		source := r.source()
		first := r.sendKeyed(source, "key", text)
		wantFirst := func(when string) {
			if again := r.sendKeyed(source, "key", text); again != first || first.Number != 1 {
				t.Errorf("%s, the repeat of %+v was %+v", when, first, again)
			}
		}
		wantFirst("at once")
		r.wantTexts(text)
		check(r.send(source, slices.Repeat([]string{"filler"}, 2*message.WindowCount)...))
		wantFirst("while it is held")
		check(r.DeleteStream(r.ctx, source.State().ID()))
		r.restart()
		wantFirst("once it is deleted")
		r.wantEmpty()
		r.sendKeyed(source, "other key", text)
		r.sendKeyed(source, "key", "other text")
		r.wantTexts(text, "other text")
	}
}

func TestRepeatsInOneBurstHaveTheirFirstNumbers(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	var deliveries []*message.Delivery
	for i := range message.WindowCount {
		deliveries = append(deliveries, must(source.SendKeyed(r.ctx, fmt.Sprint(i%20), []byte("text"))))
	}
	check(source.Flush(r.ctx))
	for i, delivery := range deliveries {
		if entry := delivery.Entry(); entry != deliveries[i%20].Entry() || entry.Number != uint64(i%20+1) {
			t.Fatalf("message %d has %+v", i+1, entry)
		}
	}
	r.wantTexts(slices.Repeat([]string{"text"}, 20)...)
}

func TestAnEarlierProgramsRepeatIsNoLostMessage(t *testing.T) {
	t.Parallel()
	r := newResender(t)
	r.sendKeyed(r.stream, "key", "tip")
	r.sendKeyed(r.stream, "key", "tip")
	r.backUp()
	check(r.send(r.stream, "lost"))
	if loss := r.after(r.restore); loss != (lossTold{FirstMessage: 4, LastMessage: 4}) {
		t.Errorf("the source was told %+v", loss)
	}
}

func TestARepeatNeedsNoRoom(t *testing.T) {
	t.Parallel()
	r, text := newRig(t, onDisk(vfs.NewMem()), Config{Quota: 4 * message.ChunkSize}), string(noise(3*message.ChunkSize))
	source := r.source()
	r.sendKeyed(source, "key", text)
	r.sendKeyed(source, "key", text)
	r.wantTexts(text)
}

func TestARepeatReplacesADamagedText(t *testing.T) {
	t.Parallel()
	for _, deleted := range []bool{false, true} {
		m, text := newMovingInbox(t, InitOptions{}), noise(3*message.ChunkSize)
		m.sendKeyed(m.sources[0], "key", string(text))
		first := m.all()[0]
		if m.damage(text); deleted {
			_, _ = m.Next(m.ctx, "desk", Step{}) // which finds the damage
			check(m.Delete(m.ctx, first.Ref))
			m.lossOf(t)
		}
		for range 2 {
			m.sendKeyed(m.sources[0], "key", string(text))
		}
		if all := m.all(); len(all) != 1 || all[0].ID != first.ID || !bytes.Equal(all[0].Body, text) {
			t.Errorf("the inbox holds %v", Refs(all))
		}
	}
}

func TestEverySealingOfAFileCountsAsThatFile(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 6 << 20} {
		r := newRestorable(t)
		source, empty := r.source(), r.snapshot()
		sealing := func() message.Attachment {
			sealed := file("sealed.age", noise(size), "")
			sealed.Identity = "minutes"
			return sealed
		}
		attach := func() (item message.Item) {
			must(source.AttachAll(r.ctx, []message.Attachment{sealing()}, func(items []message.Item) { item = items[0] }))
			return item
		}
		if size > message.SmallFile {
			r.interrupt(source, sealing())
		}
		first, id := attach(), r.all()[0].ID
		if again := attach(); again != first || len(r.all()) != 1 {
			t.Errorf("%+v came again as %+v, and the inbox holds %v", first, again, Refs(r.all()))
		}
		check(source.Close())
		empty()
		source, _ = r.comeBack(stored(source))
		if again := attach(); again != first || r.all()[0].ID != id {
			t.Errorf("%+v is %+v in another store", first, again)
		}
	}
}

func TestTheListHasAllThatAStreamHasHad(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source, other := r.source(), r.source()
	check(r.send(other, "another stream's"))
	var want []message.Entry
	var deliveries []*message.Delivery
	for i := range 5000 {
		deliveries = append(deliveries, must(source.SendKeyed(r.ctx, []string{"", fmt.Sprint(i)}[i%2], nil)))
	}
	check(source.Flush(r.ctx))
	for _, delivery := range deliveries {
		want = append(want, delivery.Entry())
	}
	attach := func(count int) {
		files := slices.Repeat([]message.Attachment{file("photo", []byte("x"), "")}, count)
		must(source.AttachAll(r.ctx, files, func(items []message.Item) {
			for _, item := range items {
				want = append(want, message.Entry{Item: item})
			}
		}))
	}
	attach(20)
	check(r.DeleteStream(r.ctx, source.State().ID()))
	attach(message.WindowCount + 50)
	if got := r.list(source, message.Tally{}); !slices.Equal(got, want) {
		t.Errorf("the list has %d entries, not the %d that had receipts", len(got), len(want))
	}
	last := len(want) - 1
	if got := r.list(source, message.Tally{LastMessage: 4999, Files: want[last].Number - 1}); !slices.Equal(got, []message.Entry{want[4999], want[last]}) {
		t.Errorf("the end of the list is %+v", got)
	}
}

func TestNoListComesFromAStoreThatLacksTheSourcesMarks(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source := r.source()
	r.backUp()
	check(r.send(source, "lost"))
	r.restore()
	if list, err := source.List(r.ctx, message.Tally{}); !errors.Is(err, message.ErrLost) {
		t.Errorf("it gave %+v, %v", list, err)
	}
}
