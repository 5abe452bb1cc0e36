package store

import (
	"testing"

	"lanternpost/internal/testkit"
)

func TestAllShardsFollowOneThatHasLeapt(t *testing.T) {
	p := startOn(t, memories(2), roomy)
	p.say(sourceIn(0, 0), "old")
	restored := &memory{rows: p.backUpShard(0)}
	testkit.Must(0, AskForLeap(t.Context(), restored))
	p = startOnCopies(t, restored.copy(), p.backUpShard(1))
	p.say(sourceIn(0, 1), "first")
	p.say(sourceIn(1, 0), "second")

	testkit.Must(0, p.Skip(t.Context(), "desk", beforeOldCursors))
	page := p.step("desk", Step{Shard: 1})
	wantTexts(t, "after a skip to an earlier release's cursor", page, "old first")
	testkit.Must(0, p.Skip(t.Context(), "desk", page[len(page)-1].Place))
	wantTexts(t, "after a skip to a place that has leapt", p.step("desk", Step{}), "second")
}
