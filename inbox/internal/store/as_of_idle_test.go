package store

import (
	"testing"

	"lanternpost/internal/testkit"
)

// The stream keeps its mark across the restore, which takes only other streams' places.
func TestAnIdleStreamsAsOfSparesWhatComesAfterARestore(t *testing.T) {
	p, idle := startOn(t, memories(1), roomy), newSource(1)
	p.say(idle, "old")
	backup := p.backUpShard(0)
	p.send(newSource(2), repeated(3, "other")...)
	asOf := testkit.Must(p.StreamNow(t.Context(), idle.id))
	p = startOnCopies(t, backup)
	p.say(idle, "new")
	testkit.Must(0, p.DeleteStreamAsOf(t.Context(), idle.id, false, asOf))
	wantTexts(t, "after the deletion", p.step("desk", Step{}), "new")
}
