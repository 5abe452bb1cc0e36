package store

import (
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestAShardRemembersAFewSetbacksThatCoverAll(t *testing.T) {
	db := newMemory()
	p := start(t, db, roomy)
	if p.replicas != nil {
		t.Skip("it writes to a lone shard")
	}
	for i := range message.MaxSetbacks + 2 {
		testkit.Must(transact(t.Context(), p.shards[0].lane, operation{}, func(t *txn) (any, error) {
			t.save(cameBackKey(), &setbacks{{To: int64(1 + i)}})
			t.noteResumption(true)
			t.beginEra()
			return nil, nil
		}))
	}
	s := newSource(1)
	first := s.batch()
	first.First = true
	all := p.show(s, first).Setbacks
	if len(all) != message.MaxSetbacks || all[0].To != 1 || all[len(all)-1].To != message.MaxSetbacks+2 || all[0].At >= all[1].At || p.send(s).Setbacks != nil {
		t.Errorf("a connection is told %v", all)
	}
	var forwarded appendCall
	out := new(codec)
	writeAnswer(out, &appendCall{outcome: Outcome{Setbacks: all}}, nil)
	if err := readAnswer(out.data, &forwarded); err != nil || len(forwarded.outcome.Setbacks) != len(all) {
		t.Errorf("%v, and another machine hears %v", err, forwarded.outcome.Setbacks)
	}
}
