//go:build knownbugs

package inbox

import "testing"

func TestKnownBugSkipPassesANewMessage(t *testing.T) {
	r := newRestorable(t)
	r.backUp()
	check(r.send(r.source(), "lost"))
	noted := Place(r.all()[0].Ref.Number)
	r.restore()
	check(r.send(r.source(), "new"))
	check(r.Skip(r.ctx, "desk", noted))
	if len(must(r.Next(r.ctx, "desk", Step{}))) == 0 {
		t.Error("a skip to a place from before the restore has passed a message from after it")
	}
}
