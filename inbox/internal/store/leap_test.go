package store

import (
	"testing"

	"lanternpost/internal/testkit"
)

func TestAllShardsFollowOneThatHasLeapt(t *testing.T) {
	p := startOn(t, memories(2), roomy)
	p.say(sourceIn(0, 0), "old")
	testkit.Must(0, p.shards[0].lane.change(t.Context(), operation{}, (*txn).leap))
	p.say(sourceIn(0, 1), "first")
	p.say(sourceIn(1, 0), "second")

	leapt, other := p.step("desk", Step{Shard: 1}), p.step("desk", Step{Shard: 2})
	if wantTexts(t, "the shard that has leapt", leapt, "old first"); leapt[1].Place < afterOldCursors || other[0].Place < leapt[1].Place {
		t.Errorf("the later messages have the places %d and %d", leapt[1].Place, other[0].Place)
	}
}
