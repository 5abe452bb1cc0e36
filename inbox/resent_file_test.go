package inbox

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

// A file keeps its ID under its key, so two copies of the store can have it in one place, after different files.
func TestAFileThatIsSentAgainHidesNoLostOne(t *testing.T) {
	for _, test := range []struct {
		theirs, own   string
		stateGoesBack bool // so that the source meets no loss at first
		want          message.LossError
	}{
		{"draft photo", "minutes photo", false, message.LossError{EarlierFiles: true}},
		{"draft photo", "minutes photo", true, message.LossError{EarlierFiles: true}},
		{"cover draft photo", "cover minutes photo", false, message.LossError{EarlierFiles: true}},
		{"cover draft photo more", "cover minutes photo", false, message.LossError{EarlierFiles: true}},
		{"cover draft photo", "cover minutes photo last", false, message.LossError{Files: 1, EarlierFiles: true}},
		{"cover photo", "cover photo last", false, message.LossError{Files: 1}},
		{"cover draft photo", "draft cover photo", false, message.LossError{}},
		{"draft photo", "draft photo", false, message.LossError{}},
		{"report#first", "report#edited", false, message.LossError{Files: 1}},
		{"report#first", "report#edited", true, message.LossError{Files: 1}},
		{"report#first photo", "report#edited photo", false, message.LossError{EarlierFiles: true}},
		{"cover report#first", "report#edited", false, message.LossError{Files: 1}},
		{"draft photo", "photo draft", false, message.LossError{}},
		{"draft photo", "photo", false, message.LossError{}},
		{"draft photo", "photo draft last", false, message.LossError{Files: 1}},
		{"draft photo", "minutes photo draft", false, message.LossError{EarlierFiles: true}},
	} {
		t.Run(fmt.Sprint(test.theirs, " for ", test.own), func(t *testing.T) {
			checkResentFiles(t, test.theirs, test.own, test.stateGoesBack, test.want)
		})
	}
}

// A file that was found in another place is still one that the source counts on.
func TestAFileThatWasFoundInAnotherPlaceIsToldWhenItIsLost(t *testing.T) {
	r := newRestorable(t)
	source := r.fixedSource()
	check(r.send(source, "hello"))
	empty := r.snapshot()
	var backups []func()
	for _, names := range [][]string{{"minutes", "photo"}, {"draft", "photo"}, {"photo", "draft"}} {
		check(source.Close())
		empty()
		source, _ = r.comeBack(stored(source))
		for _, name := range names {
			check(source.Attach(r.ctx, file(name, []byte(name), name)))
		}
		backups = append(backups, r.snapshot())
	}
	for _, step := range []struct {
		restore func()
		want    message.LossError
	}{{backups[1], message.LossError{}}, {backups[0], message.LossError{EarlierFiles: true}}} {
		check(source.Close())
		step.restore()
		var loss message.LossError
		if source, loss = r.comeBack(stored(source)); loss != step.want {
			t.Errorf("the source was told %+v, want %+v", loss, step.want)
		}
	}
}

// A store that has every file, and the last in its place, refuses nothing. So only the retry shows that it has another order.
func TestARetryInAnotherFilesPlaceHidesNoLossOfThatOne(t *testing.T) {
	r := newRestorable(t)
	source := r.fixedSource()
	check(r.send(source, "hello"))
	attach := func(names string) {
		for name := range strings.FieldsSeq(names) {
			check(source.Attach(r.ctx, file(name, []byte(name), name)))
		}
	}
	restore := func(backup func()) (loss message.LossError) {
		check(source.Close())
		backup()
		source, loss = r.comeBack(stored(source))
		return loss
	}
	empty := r.snapshot()
	var backups []func()
	for _, names := range []string{"cover minutes last", "cover photo last", "photo cover last"} {
		restore(empty)
		attach(names)
		backups = append(backups, r.snapshot())
	}
	restore(backups[1])
	attach("cover")
	if loss := restore(backups[0]); loss != (message.LossError{EarlierFiles: true}) {
		t.Errorf("the photo is gone, and the source was told %+v", loss)
	}
}

// checkResentFiles saves two lists of files from the same backup on, and then restores the store that has the first.
func checkResentFiles(t *testing.T, theirs, own string, stateGoesBack bool, want message.LossError) {
	r := newRestorable(t)
	source := r.fixedSource()
	attach := func(names string) {
		for name := range strings.FieldsSeq(names) {
			key, _, _ := strings.Cut(name, "#") // what follows changes only the content
			check(source.Attach(r.ctx, file(key, []byte(name), key)))
		}
		check(source.Close())
	}
	check(r.send(source, "hello"))
	early, monday := stored(source), r.snapshot()
	attach(theirs)
	tuesday := r.snapshot()
	monday()
	if stateGoesBack {
		source = r.resume(early)
	} else {
		source, _ = r.comeBack(stored(source))
	}
	attach(own)
	tuesday()
	source, loss := r.comeBack(stored(source))
	if loss != want {
		t.Errorf("the source was told %+v", loss)
	}
	attach("later")
	if _, loss := r.comeBack(stored(source)); loss != (message.LossError{}) {
		t.Errorf("the source was told again: %+v", loss)
	}
}

func TestAFileThatWasSentAgainToAnEmptyStoreIsFoundInTheBackup(t *testing.T) {
	for content, want := range map[string]message.LossError{"first": {}, "edited": {Files: 1}} {
		r := newRestorable(t)
		source := r.fixedSource()
		check(source.Attach(r.ctx, file("report", []byte("first"), "report")))
		check(source.Close())
		r.backUp()
		r.disk = vfs.NewCrashableMem()
		r.restart()
		source, _ = r.comeBack(stored(source))
		check(source.Attach(r.ctx, file("report", []byte(content), "report")))
		check(source.Close())
		r.restore()
		if _, loss := r.comeBack(stored(source)); loss != want {
			t.Errorf("of the %s report, the source was told %+v", content, loss)
		}
	}
}

// fixedSource has the same fingerprints and seals in every run, so that no two of 16 bits are equal by chance.
func (r *rig) fixedSource() *message.Stream {
	state := r.newState()
	copy(state.Secret[:], strings.Repeat("s", len(state.Secret)))
	state.Name = StreamID(must(hex.DecodeString("121e5810d4878443f431b0773c313c4d"))) // follows from the secret
	return r.resume(state)
}
