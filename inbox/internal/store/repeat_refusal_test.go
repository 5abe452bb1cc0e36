package store

import (
	"errors"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestABanBetweenTwoAttemptsRefusesNothingThatTheFirstHasSaved(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	if p.replicas != nil {
		t.Skip("it takes a lone shard's attempts apart")
	}
	first := s.batch([]byte("keyed"))
	first.Messages[0].Name[0] = 1
	s.saved = p.show(s, first).Saved
	call := appendCall{batch: s.batch([]byte("new"), []byte("keyed"))}
	call.batch.Messages[1].Name[0] = 1
	shard := p.shards[0]
	testkit.Must(transact(t.Context(), shard.lane, operation{}, func(t *txn) (any, error) { return nil, call.within(t, shard) }))
	if call.committed(shard) || len(p.entries()) != 2 {
		t.Fatalf("the first attempt gave %+v", call.outcome)
	}
	testkit.Must(0, p.BanAsOf(t.Context(), s.id, true, testkit.Must(p.StreamNow(t.Context(), s.id))))
	if err := call.on(t.Context(), shard); !errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("the second gave %v, and the refusal %v", err, call.outcome.Refusal)
	}
	if outcome := p.show(s, call.batch); outcome.Refusal != message.ErrBanned {
		t.Errorf("the source's next try gave %v", outcome.Refusal)
	}
}

func TestAFullDiskRefusesNothingThatAnEarlierCallMayHaveSaved(t *testing.T) {
	repeated := repetition{repeated: true}
	if repeated.doubt(Outcome{Refusal: message.ErrFull}) == nil || repeated.doubt(Outcome{Refusal: message.ErrFull, Checked: true}) != nil {
		t.Error("only a refusal that has looked for the messages holds")
	}
}
