package inbox

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

// resender is an app that attaches files under keys, while the inbox goes from backup to backup.
type resender struct {
	*restorable
	stream *message.Stream
}

func newResender(t *testing.T) *resender {
	r := newRestorable(t)
	return &resender{r, r.resume(r.asker())}
}

// attach takes the files' keys. What follows a # changes only the content.
func (r *resender) attach(names string) {
	for name := range strings.FieldsSeq(names) {
		key, _, _ := strings.Cut(name, "#")
		check(r.stream.Attach(r.ctx, file(key, []byte(name), key)))
	}
}

// after returns what the app is told once the inbox has been restored.
func (r *resender) after(restore func()) (loss lossTold) {
	check(r.stream.Close())
	restore()
	r.stream, loss = r.comeBack(stored(r.stream))
	return loss
}

func numbered(name string, count int) (names string) {
	for i := range count {
		names += fmt.Sprint(" ", name, i)
	}
	return names
}

// Two lists of files are saved from the same backup on, and the store that has the first comes back.
// A file keeps its ID under its key, so both copies can have it in one place, after different files.
func TestAFileThatIsSentAgainHidesNoLostOne(t *testing.T) {
	t.Parallel()
	some := numbered("photo", 96)
	for _, test := range []struct {
		theirs, own   string
		stateGoesBack bool // so that the source meets no loss at first
		want          lossTold
	}{
		{"draft photo", "minutes photo", false, lossTold{Files: 1}},
		{"draft photo", "minutes photo", true, lossTold{Files: 1}},
		{"cover draft photo", "cover minutes photo", false, lossTold{Files: 1}},
		{"cover draft photo more", "cover minutes photo", false, lossTold{Files: 1}},
		{"cover draft photo", "cover minutes photo last", false, lossTold{Files: 2}},
		{"cover photo", "cover photo last", false, lossTold{Files: 1}},
		{"cover draft photo", "draft cover photo", false, lossTold{}},
		{"draft photo", "draft photo", false, lossTold{}},
		{"report#first", "report#edited", false, lossTold{Files: 1}},
		{"report#first", "report#edited", true, lossTold{Files: 1}},
		{"report#first photo", "report#edited photo", false, lossTold{Files: 1}},
		{"cover report#first", "report#edited", false, lossTold{Files: 1}},
		{"draft photo", "photo draft", false, lossTold{}},
		{"draft photo", "photo", false, lossTold{}},
		{"draft photo", "photo draft last", false, lossTold{Files: 1}},
		{"draft photo", "minutes photo draft", false, lossTold{Files: 1}},
		{"draft" + some, "minutes" + some, false, lossTold{Files: 1}},
	} {
		t.Run(fmt.Sprintf("%.25s for %.25s", test.theirs, test.own), func(t *testing.T) {
			t.Parallel()
			r := newResender(t)
			early, monday := stored(r.stream), r.snapshot()
			r.attach(test.theirs)
			tuesday := r.snapshot()
			if r.after(monday); test.stateGoesBack {
				r.stream = r.resume(early)
			}
			r.attach(test.own)
			if loss := r.after(tuesday); loss != test.want {
				t.Errorf("the source was told %+v", loss)
			}
			r.attach("later")
			if loss := r.after(r.restart); loss != (lossTold{}) {
				t.Errorf("the source was told again: %+v", loss)
			}
		})
	}
}

// copies returns a backup for each list of files, which is saved in a store that has no others.
func (r *resender) copies(lists ...string) (backups []func()) {
	empty := r.snapshot()
	for _, names := range lists {
		r.after(empty)
		r.attach(names)
		backups = append(backups, r.snapshot())
	}
	return backups
}

// A store that has every file, in another order, has lost nothing. The source still counts on each, also after a retry.
func TestAFileThatWasFoundInAnotherPlaceIsToldWhenItIsLost(t *testing.T) {
	t.Parallel()
	for _, retry := range []string{"", "cover"} {
		r := newResender(t)
		backups := r.copies("cover minutes last", "cover photo last", "photo cover last")
		if loss := r.after(backups[1]); loss != (lossTold{}) {
			t.Errorf("the inbox has every file, and the source was told %+v", loss)
		}
		r.attach(retry)
		if loss := r.after(backups[0]); loss != (lossTold{Files: 1}) {
			t.Errorf("the photo is gone, and the source was told %+v", loss)
		}
	}
}

// The app dies after it has sent the cover, so its state has never had that file.
func TestARetryOfAnUnnotedFileHidesNoLostOne(t *testing.T) {
	t.Parallel()
	r := newResender(t)
	backups := r.copies("cover minutes last", "cover photo last", "photo")
	before := stored(r.stream)
	r.attach("cover")
	r.stream = r.resume(before)
	r.attach("last")
	r.after(backups[1])
	r.attach("cover")
	if loss := r.after(backups[0]); loss != (lossTold{Files: 1}) {
		t.Errorf("the photo is gone, and the source was told %+v", loss)
	}
}

func TestAFileThatWasSentAgainToAnEmptyStoreIsFoundInTheBackup(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]lossTold{"report#first": {}, "report#edited": {Files: 1}} {
		r := newResender(t)
		r.attach("report#first")
		r.backUp()
		r.after(func() {
			r.disk = vfs.NewCrashableMem()
			r.restart()
		})
		r.attach(name)
		if loss := r.after(r.restore); loss != want {
			t.Errorf("of %s, the source was told %+v", name, loss)
		}
	}
}

// The first file's receipt is lost, so the source hears of it only from a retry after the second.
func TestALossDoesNotNameTheLastFileIfReceiptsCameInAnotherOrder(t *testing.T) {
	t.Parallel()
	r := newResender(t)
	before := stored(r.stream)
	r.attach("first")
	betweenBoth := r.snapshot()
	r.stream = r.resume(before)
	r.attach("second first")
	afterBoth := r.snapshot()
	r.attach("third")
	if loss := r.after(afterBoth); loss != (lossTold{Files: 1}) {
		t.Errorf("only the third is lost, and the source is told %+v", loss)
	}
	if loss := r.after(betweenBoth); loss != (lossTold{Files: 1}) {
		t.Errorf("the second is lost, though the first was confirmed later, and the source is told %+v", loss)
	}
}

func TestALostFileIsToldHoweverManyTheStreamHasHad(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ beforeMonday, beforeTuesday int }{
		"before both backups": {beyondMemory, 2},
		"between the backups": {1, beyondMemory},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newResender(t)
			r.attach("first")
			oldCopy := stored(r.stream)
			r.attach(numbered("monday", c.beforeMonday))
			monday := r.snapshot()
			r.attach(numbered("tuesday", c.beforeTuesday))
			tuesday := r.snapshot()
			if _, loss := r.comeBack(oldCopy); loss != (lossTold{}) {
				t.Errorf("with no restore, an old copy of the state is told: %v", loss)
			}

			r.after(monday)
			r.attach("last")
			if loss := r.after(tuesday); loss.Files == 0 {
				t.Error("the file that was saved after the first restore is lost untold")
			}
			if loss := r.after(r.restart); loss != (lossTold{}) {
				t.Errorf("the source is told again: %v", loss)
			}
		})
	}
}

// A source's state goes back with the inbox, and the inbox then goes forward again.
func TestAKeyedMessageKeepsItsIDUnderAnotherNumber(t *testing.T) {
	t.Parallel()
	for _, tip := range [][]byte{[]byte("tip"), noise(3 * message.ChunkSize)} {
		r := newRestorable(t)
		send := func(from message.State, texts ...string) message.State {
			source := r.resume(from)
			check(errors.Join(r.send(source, texts...), source.Close()))
			return stored(source)
		}
		sendTip := func(source *message.Stream) error {
			delivery, err := source.SendKeyed(r.ctx, "key", tip)
			if err != nil {
				return err
			}
			return delivery.Wait(r.ctx)
		}
		last := func() Message { return r.all()[len(r.all())-1] }

		early, older := r.asker(), r.snapshot()
		send(early, "2", "3", "4")
		newer := r.snapshot()
		older()
		beforeTip := send(early, "b")
		check(sendTip(r.resume(beforeTip))) // whose receipt the app does not store
		first := last()
		newer()
		source, _ := r.comeBack(beforeTip)
		if err := sendTip(source); err != nil {
			r.wantError(err, message.ErrForked)
			source = r.resume(stored(source))
			check(sendTip(source))
		}
		again := last()
		if check(r.send(source, string(tip))); again.ID != first.ID || again.Number == first.Number || last().ID == first.ID {
			t.Errorf("message %d had the ID %v, and comes again as %d with %v. The next has %v", first.Number, first.ID, again.Number, again.ID, last().ID)
		}
	}
}

func TestAFileThatIsSentAgainHidesNoLostOneBeyondTheList(t *testing.T) {
	t.Parallel()
	r, many := newResender(t), numbered("photo", message.MaxRecent)
	backups := r.copies("draft"+many, "minutes"+many)
	k := r.keeperOf(stored(r.stream))
	source, _ := k.connect()
	check(errors.Join(source.Close(), r.stream.Close()))
	backups[0]()
	var loss message.Loss
	if r.stream, loss = k.connect(); !slices.Equal(loss.Files, message.RunsOf(1)) || loss.Messages != nil {
		t.Errorf("the source was told %#v", loss)
	}
	r.attach("later")
	if loss := r.after(r.restart); loss != (lossTold{}) {
		t.Errorf("the source was told again: %+v", loss)
	}
}
