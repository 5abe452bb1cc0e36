//go:build knownbugs

package store

import (
	"fmt"
	"testing"

	"lanternpost/internal/lab/testkit"
)

func TestKnownBugOldKeyDoubles(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	p.send(s)
	retried := Draft{Stream: s.id, Body: []byte("once"), Key: "old", Erase: true}
	first := testkit.Must(p.Reply(t.Context(), retried))
	p.take(s)
	var later []Draft
	for i := range rememberedKeys + 2*trailPage {
		later = append(later, Draft{Stream: s.id, Key: fmt.Sprint(i)})
	}
	p.ReplyAll(t.Context(), later)
	if again, err := p.Reply(t.Context(), retried); err == nil && again.Number != first.Number {
		t.Errorf("reply %d was added again as %d", first.Number, again.Number)
	}
}
