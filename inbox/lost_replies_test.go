package inbox

import (
	"path/filepath"
	"testing"
)

func TestAStreamSaysWhichRepliesARestoreLost(t *testing.T) {
	r := newRestorableWith(t, Config{ledger: filepath.Join(t.TempDir(), ledgerFile)})
	source := r.source()
	check(r.send(source, "hello"))
	check(source.Close())
	id := source.State().ID()
	post := func(keys ...string) {
		for _, key := range keys {
			must(r.Reply(r.ctx, id, []byte("text"), key))
		}
	}
	want := func(when string, lost, first uint64) {
		t.Helper()
		if got := r.summary(id); got.RepliesLost != lost || got.FirstReplyLost != first {
			t.Errorf("%s, %d replies are lost from number %d, not %d from %d", when, got.RepliesLost, got.FirstReplyLost, lost, first)
		}
	}
	post("a")
	r.backUp()
	post("b", "", "d", "b")
	check(r.Withdraw(r.ctx, id, 1))
	r.restart()
	want("after a restart", 0, 0)
	forward := r.snapshot()
	r.restore()
	want("after a restore", 3, 2)
	post("a", "b")
	want("with one posted again", 2, 3)
	post("x", "y", "z", "x")
	r.restart()
	want("with their numbers used again", 2, 3)
	forward()
	want("with the first history back", 3, 3)
}

func TestAReplyThatIsBeingAddedNeverLooksLost(t *testing.T) {
	r := newRestorableWith(t, Config{ledger: filepath.Join(t.TempDir(), ledgerFile)})
	source := r.source()
	check(r.send(source, "hello"))
	id, done := source.State().ID(), make(chan struct{})
	go func() {
		defer close(done)
		for range 200 {
			must(r.Reply(r.ctx, id, nil, ""))
		}
	}()
	for got := r.summary(id); got.Replies < 200; got = r.summary(id) {
		if got.RepliesLost > 0 {
			t.Errorf("with no restore: %+v", got)
		}
	}
	<-done
}
