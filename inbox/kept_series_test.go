package inbox

import (
	"errors"
	"path/filepath"
	"testing"

	"lanternpost/internal/message"
)

func TestTheFolderRecallsTheRepliesThatASourceHasHadAndForgotten(t *testing.T) {
	checkForgottenSeries(newRestorableWith(t, Config{ledger: filepath.Join(t.TempDir(), ledgerFile)}))
}

// Each start of the inbox begins a series of replies, and an app's state remembers 32. The source never gets the rival,
// which is of the first reply's series, and whose number then goes to another.
func checkForgottenSeries(r *restorable) {
	source := r.source()
	check(errors.Join(r.send(source, "tip"), source.Close()))
	state := stored(source)
	must(r.Reply(r.ctx, state.ID(), []byte("the first reply"), ""))
	restore := r.snapshot()
	must(r.Reply(r.ctx, state.ID(), []byte("the rival"), ""))
	toRival := r.snapshot()
	restore()
	for range message.MaxSeries + 2 {
		r.restart()
		must(r.Reply(r.ctx, state.ID(), []byte("a later one"), ""))
	}
	source = r.resume(state)
	for range message.MaxSeries + 3 {
		source.Keep(must(source.Receive(r.ctx)).Number)
	}
	check(errors.Join(source.Flush(r.ctx), source.Close()))
	toRival()
	source, _ = r.comeBack(stored(source))
	if got := string(must(source.Receive(r.ctx)).Body); got != "the rival" {
		r.t.Errorf("%q came again", got)
	}
}
