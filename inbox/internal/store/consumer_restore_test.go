package store

import (
	"maps"
	"slices"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// startOnCopies starts a process on databases that are loaded from backups.
func startOnCopies(t *testing.T, backups ...map[string][]byte) process {
	var dbs []kv.DB
	for _, rows := range backups {
		dbs = append(dbs, &memory{rows: maps.Clone(rows)})
	}
	return startOn(t, dbs, roomy)
}

func (p process) backUpShard(shard int) map[string][]byte { return p.shards[shard].db.(*memory).copy() }

// The service reads past a message while its shard is an older copy. Then every shard goes forward
// again, and another program reads before the service does.
func TestAMessageThatAnOlderCopyLackedIsGiven(t *testing.T) {
	t.Parallel()
	p := startOn(t, memories(2), roomy)
	older := p.backUpShard(1)
	p.say(sourceIn(0, 0), "first")
	p.say(sourceIn(1, 0), "hidden")
	p.say(sourceIn(0, 1), "last")
	newer := []map[string][]byte{p.backUpShard(0), p.backUpShard(1)}

	p = startOnCopies(t, newer[0], older)
	p.say(sourceIn(1, 8), "instead")
	had := p.consume("desk")
	p = startOnCopies(t, newer...)
	p.consume("other")
	// An acknowledgement comes late, of a message that had the hidden one's place in the older copy.
	instead := had[slices.IndexFunc(had, func(e Entry) bool { return string(e.Body) == "instead" })]
	instead.Place = p.step("desk", Step{Shard: 2})[0].Place
	wantTexts(t, "the service", p.step("desk", Step{Ack: ackOf(append(had, instead)...), Delete: true, Shard: 2}), "hidden")
}

func TestAMessageWhoseDeletionIsUndoneIsGiven(t *testing.T) {
	t.Parallel()
	p, s := start(t, newMemory(), roomy), newSource(1)
	p.say(s, "first hidden last")
	all := testkit.Must(p.ReadStream(t.Context(), s.id, Ref{}, 3))
	p.step("desk", Step{Ack: ackOf(all[0], all[2])})
	backup := p.backUpShard(0)
	testkit.Must(0, p.Delete(t.Context(), all[1].Ref()))
	p.say(s, "later")
	wantTexts(t, "before the restore", p.consume("desk"), "later")

	p = startOnCopies(t, backup)
	wantTexts(t, "another reader", p.consume("other"), "first hidden last")
	wantTexts(t, "the service", p.consume("desk"), "hidden")
}

// The process is killed before any one commit of the service's, and every database is moved.
func TestMovingTheDatabasesAfterAKillRepeatsNothingAcknowledged(t *testing.T) {
	t.Parallel()
	p := startOn(t, memories(2), roomy)
	p.say(sourceIn(0, 0), "a b c")
	p.say(sourceIn(1, 0), "d e f")
	type kill struct {
		copies []map[string][]byte
		acked  int // messages
	}
	var kills []kill
	var had []Entry
	acked := 0
	for _, s := range p.shards {
		s.db.(*memory).beforeCommit.Store(new(func(changes kv.Changes) {
			if len(changes.Writes) > 0 {
				kills = append(kills, kill{[]map[string][]byte{p.backUpShard(0), p.backUpShard(1)}, acked})
			}
		}))
	}
	for page := p.step("desk", Step{Limit: 1}); len(page) > 0; acked = len(had) {
		had = append(had, page...)
		page = p.step("desk", Step{Ack: ackOf(page...), Limit: 1})
	}
	kills = append(kills, kill{[]map[string][]byte{p.backUpShard(0), p.backUpShard(1)}, acked})
	for _, k := range kills {
		again := ackOf(startOnCopies(t, k.copies...).consume("desk")...)
		if want := ackOf(had[k.acked:]...); !slices.Equal(sortRefs(again), sortRefs(want)) || len(had) != 6 {
			t.Errorf("after %d acknowledgements came %v, and not %v", k.acked, again, want)
		}
	}
}
