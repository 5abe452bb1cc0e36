package message

import "testing"

// A restore has passed one of the two by, so neither has met a loss.
func TestAMergeKeepsTheRepliesOfBothHistories(t *testing.T) {
	var long, short State
	first, second := Position{Number: 2, Hash: Hash{1}}, Position{Number: 1, Hash: Hash{2}}
	long.take(first)
	short.take(second)
	for _, merged := range []State{long.Merge(short), short.Merge(long)} {
		if recall := merged.recall(true); merged.Taken != first || !recall.Has(first) || !recall.Has(second) {
			t.Errorf("it has taken %v, and recalls %v", merged.Taken, recall.Series)
		}
	}
}
