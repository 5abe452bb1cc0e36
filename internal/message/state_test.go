package message

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/lab/testkit"
)

func TestPrintsKnowOnlyTheEndOfTheirOwnHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var prints Prints
		var history []Position // with gaps
		for i, number := range rapid.SliceOf(rapid.Uint64Range(1, 3*PrintsKept)).Draw(t, "ends") {
			end := Position{number, Hash{HashSize - 2: byte(i), HashSize - 1: 1}}
			for len(history) > 0 && history[len(history)-1].Number >= number {
				history = history[:len(history)-1]
			}
			history = append(history, end)
			prints.End(end)
			known := 0
			for _, position := range history {
				if prints.at(position.Number) == printOf(position) {
					known++
				}
			}
			for number := range uint64(4 * PrintsKept) {
				if prints.at(number) != (fingerprint{}) {
					known--
				}
			}
			if known != 0 || prints.at(end.Number) != printOf(end) {
				t.Fatalf("after %v, %d fingerprints are of another history", history, -known)
			}
		}
	})
}

func TestAnAddressMustBePrintableUnlessItIsStored(t *testing.T) {
	for _, hostPort := range []string{"x\u009b8m:7400", "x\u202eelpmaxe:7400", "x\x9b:7400"} {
		if CheckHostPort(hostPort) == nil {
			t.Errorf("%q passed", hostPort)
		}
	}
	state := NewState(Address{HostPort: "x\u202e:7400"}, time.Now())
	if testkit.Must(ParseState(state.Text())) != state {
		t.Error("a stored state has changed")
	}
}

func TestOfTwoCopiesThatMetOneLossTheOneWithMoreRepliesCounts(t *testing.T) {
	slower := State{}
	faster, second := slower, Position{Number: 2, Hash: Hash{1}}
	faster.take(second)
	_ = faster.rejoin(OldRemains{})
	_ = slower.rejoin(OldRemains{})
	for _, merged := range []State{faster.Merge(slower), slower.Merge(faster)} {
		if merged.Received() != 2 || !merged.recall(true).Has(second) {
			t.Errorf("the merged state has had %d replies, and recalls %v", merged.Received(), merged.Series())
		}
	}
}
