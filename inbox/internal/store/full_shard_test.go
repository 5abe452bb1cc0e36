package store

import (
	"testing"

	"lanternpost/internal/testkit"
)

// fillShard has the sources take turns until the shard refuses them all, and returns how many messages it has taken.
func fillShard(p process, size int, sources ...*source) (saved int) {
	for before := -1; before < saved; {
		before = saved
		for _, s := range sources {
			if p.send(s, make([]byte, size)).Refusal == 0 {
				saved++
			}
		}
	}
	return saved
}

// answerPages plays a service that answers each page whole, and only then deletes it.
func answerPages(t *testing.T, p process, left, replyBytes int) {
	for left > 0 {
		page := testkit.Must(p.Next(t.Context(), "desk", Step{}))
		if left -= len(page); len(page) == 0 {
			t.Fatalf("the pages end %d messages early", left)
		}
		var answered []Ref
		for _, entry := range page {
			if _, err := p.reply(&source{id: entry.Stream}, make([]byte, replyBytes), ""); err != nil {
				t.Fatalf("the service has answered %d of a page of %d, and so deletes none: %v", len(answered), len(page), err)
			}
			answered = append(answered, entry.Ref())
		}
		testkit.Must(p.Next(t.Context(), "desk", Step{Ack: answered, Delete: true, Limit: 1}))
	}
}

func smallShard(t *testing.T) process {
	limits := roomy
	limits.Capacity = 1_200_000
	return start(t, newMemory(), limits)
}

func sixtySources() (sources []*source) {
	for number := range 60 {
		sources = append(sources, newSource(2+number))
	}
	return sources
}

func drainFullShard(t *testing.T, replyBytes int) {
	p, s := smallShard(t), newSource(1)
	p.send(s, []byte("first"))
	testkit.Must(p.reply(s, []byte("answer"), ""))
	answerPages(t, p, 1+fillShard(p, 3000, s), replyBytes)
}

func TestAServiceCanAnswerEachPageOfAFullShard(t *testing.T) {
	t.Parallel()
	drainFullShard(t, 1000)
}

func TestAServiceCanAnswerEachPageOfAShardThatManySourcesHaveFilled(t *testing.T) {
	t.Parallel()
	p := smallShard(t)
	answerPages(t, p, fillShard(p, 2000, sixtySources()...), 100)
}

func TestAServiceCanAnswerALateSourceOnceThoseAreRefused(t *testing.T) {
	t.Parallel()
	p, late := smallShard(t), sixtySources()
	fillShard(p, 2000, newSource(1))
	fillShard(p, 100, late...)
	if _, err := p.reply(late[0], make([]byte, 1000), ""); err != nil {
		t.Error(err)
	}
}
