package message

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestRunsAreSetsOfNumbers(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		numbers := rapid.SliceOf(rapid.Uint64Range(0, 20))
		a, b := numbers.Draw(r, "a"), numbers.Draw(r, "b")
		without := slices.DeleteFunc(slices.Clone(a), func(n uint64) bool { return slices.Contains(b, n) })
		if got := RunsOf(a...).Without(RunsOf(b...)); !slices.Equal(got, RunsOf(without...)) {
			r.Fatalf("the difference is %v", got)
		}
		both, count := RunsOf(a...).With(RunsOf(b...)), uint64(0)
		for n := range uint64(22) {
			if want := slices.Contains(a, n) || slices.Contains(b, n); both.Has(n) != want {
				r.Fatalf("the union %v is wrong about %d", both, n)
			} else if want {
				count++
			}
		}
		if both.Count() != count {
			r.Fatalf("%v has %d numbers", both, both.Count())
		}
	})
}

func TestALossIsPutInWords(t *testing.T) {
	for want, loss := range map[string]*Loss{
		"file 4":                             {Files: RunsOf(4)},
		"messages 2, 4 to 6":                 {Messages: RunsOf(2, 4, 5, 6)},
		"messages 1 to 2, and files 1, 3000": {Messages: RunsOf(1, 2), Files: RunsOf(1, 3000)},
	} {
		if loss.Error() != ErrLost.Error()+": "+want {
			t.Errorf("%q, want %q", loss, want)
		}
	}
}

func TestAFileThatAnEarlierFormatArchivedIsNotLost(t *testing.T) {
	l := NewLedger()
	if _, err := l.NoteFiles([]Item{{ItemFile, 1, Print{1, 2, 3, 4, 5, 6, 7, 8}}, {ItemFile, 2, Print{9, 7: 9}}}); err != nil {
		t.Fatal(err)
	}
	list := List{Entries: []Entry{{Item: Item{Kind: ItemFile, Number: 1}, Was: Print{4: 5, 6, 7, 8}}}}
	if loss, err := l.Lacks(list, Verdict{}); err != nil || !slices.Equal(loss.Files, RunsOf(2)) {
		t.Errorf("%v, %v", loss, err)
	}
}

// The inbox had forgotten the first 3,000 texts by its upgrade. The restored store may be a rival, with later texts under earlier numbers.
func TestARestoreBeyondWhatWasEverListedLeavesAllUnchecked(t *testing.T) {
	l, state := NewLedger(), State{Hello: Hello{Saved: Position{Number: 3002}}}
	state.Marks = SetOf(OldMark)
	state.recent.base = checkpoint{marks: state.Marks, tally: Tally{LastMessage: 3002}}
	l.CarryOn(state, EarlierRecords{Told: Loss{Messages: RunsOf(2500)}})
	old := func(number uint64) Entry {
		return Entry{Item: Item{Kind: ItemMessage, Number: number}, Was: MessageItem(Position{Number: number}).Print}
	}
	if err := l.Learn(List{[]Entry{old(3001), old(3002)}, Scope{Tally{LastMessage: 3002}, 3000}}); err != nil {
		t.Fatal(err)
	}
	restored := List{[]Entry{old(1999), old(2000)}, Scope{Tally{LastMessage: 2000}, 1998}}
	for _, want := range []Runs{{{1, 2499}, {2501, 3002}}, nil} {
		if loss, err := l.Lacks(restored, Verdict{}); err != nil || loss.Messages != nil || !slices.Equal(loss.UncheckedMessages, want) || l.Pass(restored, Verdict{}) != nil {
			t.Errorf("%v, %v", loss, err)
		}
	}
}

func FuzzEntries(f *testing.F) {
	f.Add(Entry{Item{ItemFile, 300, Print{1}}, Print{2}, true}.AppendTo(Entry{Item: Item{Kind: ItemMessage}}.AppendTo(nil)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		entries, _ := AppendEntries(nil, raw)
		var again []Entry
		for _, frame := range AppendEntryFrames(nil, KindEntries, entries) {
			again, _ = AppendEntries(again, frame.Payload)
		}
		l, list := NewLedger(), List{Entries: entries}
		if !slices.Equal(again, entries) || l.Learn(list) != nil {
			t.Errorf("%+v came back as %+v", entries, again)
		}
	})
}

func BenchmarkLedgerOf100000(b *testing.B) {
	l, list := NewLedger(), List{}
	for number := range uint64(100_000) {
		entry := Entry{Item: MessageItem(Position{Number: number + 1})}
		l.NoteText(entry, entry.Number)
		list.Entries = append(list.Entries, entry)
	}
	for b.Loop() {
		if loss, err := l.Lacks(list, Verdict{}); err != nil || !loss.Harmless() {
			b.Fatal(loss, err)
		}
	}
}
