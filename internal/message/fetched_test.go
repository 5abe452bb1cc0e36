package message

import (
	"os"
	"slices"
	"testing"

	"lanternpost/internal/lab/testkit"
)

func TestAStateOfVersion4OpensWhole(t *testing.T) {
	state := testkit.Must(ParseState(string(testkit.Must(os.ReadFile("testdata/state-v4.txt")))))
	if state.Secret != (Secret{1}) || state.Saved.Number != 7 || len(state.Series()) != 1 || len(state.unchecked.items()) != 1 || state.Inbox.HostPort != "inbox.test:1" {
		t.Errorf("the state is %s", state.Text())
	}
	state.noteFetched(Series{Last: 3})
	if again := testkit.Must(ParseState(state.Text())); again != state {
		t.Errorf("%s came back as %s", state.Text(), again.Text())
	}
}

func TestMergedStatesRecallTheLatestDownloads(t *testing.T) {
	var stored, running State
	var want []Series
	for number := range uint64(3 * maxFetched) {
		running.noteFetched(Series{Last: number})
		if want = append(want, Series{Last: number}); number%5 == 0 {
			stored = stored.Merge(running)
		}
	}
	stored = stored.Merge(running).Merge(State{})
	if whole, usual := stored.recall(true).Fetched, stored.recall(false).Fetched; !slices.Equal(whole, want[2*maxFetched:]) || !slices.Equal(usual, want[len(want)-1:]) {
		t.Errorf("a hello recalls %v, and when it is asked %v", usual, whole)
	}
}
