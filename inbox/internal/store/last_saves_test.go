package store

import (
	"reflect"
	"testing"

	"lanternpost/internal/message"
)

func TestAnAnswerOfAnEarlierReleaseCountsAllAsSavedWithItsMark(t *testing.T) {
	sent := filled(reflect.TypeFor[appendAllCall](), 1).(*appendAllCall)
	var old codec
	old.failure(new(error))
	many(&old, &sent.outcomes, (*Outcome).fields)
	var got appendAllCall
	if err := readAnswer(old.data, &got); err != nil || len(got.outcomes) != len(sent.outcomes) {
		t.Fatal(len(got.outcomes), err)
	}
	for _, o := range got.outcomes {
		if r := o.Remains; o.Saves != message.AllAt(o.Mark) || r.Saves != message.AllAt(r.Mark) || r.Intact != (message.Intact{}) {
			t.Errorf("%+v vouches for more than was said", o)
		}
	}
}

func TestLastSavesThatAnEarlierReleaseHasLeftBehindAreVoid(t *testing.T) {
	db, s := newMemory(), newSource(1)
	p := start(t, db, roomy)
	first := p.send(s, []byte("one")).Mark
	p.change(s, (*txn).mark)
	if got := p.hello(s); got.Mark == first || got.Saves.Message != first {
		t.Fatalf("a mark that saved nothing has %+v", got.Standing)
	}
	before := db.copy()
	second := p.send(s, []byte("two")).Mark
	rows := db.copy()
	for k, value := range before {
		if k[0] == tableSaves {
			rows[k] = value
		}
	}
	if got := start(t, &memory{rows: rows}, roomy).hello(s).Saves.Message; got != second {
		t.Errorf("the last message counts as saved with %v, not %v", got, second)
	}
}
