//go:build knownbugs

package inbox

import (
	"fmt"
	"testing"

	"lanternpost/internal/message"
)

func TestKnownBugManyResentFilesHideALostOne(t *testing.T) {
	var resent string
	for i := range message.PrintsKept {
		resent += fmt.Sprint(" photo", i)
	}
	checkResentFiles(t, "draft"+resent, "minutes"+resent, false, message.LossError{EarlierFiles: true})
}

// A state of the third release has no fingerprint but that of its last file.
func TestKnownBugHeldFilesOfAnOldStateAreCalledLost(t *testing.T) {
	r := newRestorable(t)
	source := r.source()
	attach := func(names ...string) {
		for _, name := range names {
			check(source.Attach(r.ctx, file(name, []byte(name), name)))
		}
		check(source.Close())
	}
	attach("one", "two")
	state, old := stored(source), r.newState()
	old.Secret, old.Had = state.Secret, state.Had
	monday := r.snapshot()
	source = r.resume(old)
	attach("draft", "photo")
	tuesday := r.snapshot()
	monday()
	source, _ = r.comeBack(stored(source))
	attach("photo", "draft")
	tuesday()
	if _, loss := r.comeBack(stored(source)); loss != (message.LossError{}) {
		t.Errorf("the inbox has every file, and the source was told %+v", loss)
	}
}

// The app dies after it has sent the cover, so its state has no place to which the photo's fingerprint could move.
func TestKnownBugARetryOfAnUnnotedFileHidesALostOne(t *testing.T) {
	r := newRestorable(t)
	source := r.fixedSource()
	check(r.send(source, "hello"))
	attach := func(names ...string) {
		for _, name := range names {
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
	attach("cover", "minutes", "last")
	withoutPhoto := r.snapshot()
	restore(empty)
	attach("cover", "photo", "last")
	withPhoto := r.snapshot()
	restore(empty)
	attach("photo")
	before := stored(source)
	attach("cover")
	check(source.Close())
	source = r.resume(before)
	attach("last")
	told := restore(withPhoto)
	attach("cover")
	if loss := restore(withoutPhoto); told == (message.LossError{}) && loss == (message.LossError{}) {
		t.Error("the photo is gone, and the source was told nothing")
	}
}
