package store

import (
	"testing"

	"lanternpost/internal/testkit"
)

// drainFullShard plays a service that answers each page whole, and only then deletes it.
func drainFullShard(t *testing.T, replyBytes int) {
	limits := roomy
	limits.Capacity = 1_200_000
	p, s := start(t, newMemory(), limits), newSource(1)
	p.send(s, []byte("first"))
	testkit.Must(p.reply(s, []byte("answer"), ""))
	left := 1
	for ; p.send(s, make([]byte, 3000)).Refusal == 0; left++ {
	}
	for left > 0 {
		page := testkit.Must(p.Next(t.Context(), "desk", Step{}))
		if left -= len(page); len(page) == 0 {
			t.Fatalf("the pages end %d messages early", left)
		}
		var answered []Ref
		for _, entry := range page {
			if _, err := p.reply(s, make([]byte, replyBytes), ""); err != nil {
				t.Fatalf("the service has answered %d of a page of %d, and so deletes none: %v", len(answered), len(page), err)
			}
			answered = append(answered, entry.Ref())
		}
		testkit.Must(p.Next(t.Context(), "desk", Step{Ack: answered, Delete: true, Limit: 1}))
	}
}

func TestAServiceCanAnswerEachPageOfAFullShard(t *testing.T) {
	t.Parallel()
	drainFullShard(t, 1000)
}
