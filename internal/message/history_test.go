package message

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/lab/testkit"
)

func TestAStateStaysSmallWhateverItHasBeenThrough(t *testing.T) {
	longest := strings.Repeat("h", maxHost) + ":65535"
	state := NewState(Address{HostPort: longest}, time.Now())
	state.Former = longest
	for number := range uint64(200) {
		next := Position{number + 1, Hash(testkit.Random(HashSize))}
		state.take(next)
		state.fileSaved(next)
		state.fileSaved(Position{next.Number + 1, next.Hash})
		state.Saved = next
		_ = state.rejoin(OldRemains{File: next, Had: next})
	}
	state.Kept = state.Taken.Number
	if text := state.Text(); len(text) > 3500 || testkit.Must(ParseState(text)) != state {
		t.Errorf("a state of %d bytes did not come back, or is too long", len(text))
	} else {
		t.Log(len(text))
	}
}

// The checksum hides a state's lists from FuzzParseState, so here it is always right. Whatever a state holds and an
// inbox says of a loss, the app's numbers go on without a gap, and both the state and its hello can be read back.
func FuzzHistory(f *testing.F) {
	state, last := NewState(Address{HostPort: "inbox.test:1"}, time.Unix(0, 0)), Position{5, Hash{1}}
	state.take(last)
	state.Saved, state.File = last, last
	_ = state.rejoin(OldRemains{})
	state.fileSaved(last)
	raw := testkit.Must(base64.RawURLEncoding.DecodeString(strings.TrimPrefix(state.Text(), statePrefix)))
	f.Add(raw[:len(raw)-crc32.Size], Encode(nil, OldRemains{Saved: last, File: last, Had: last, LacksFile: 1}))
	f.Fuzz(func(t *testing.T, raw, answer []byte) {
		raw = binary.BigEndian.AppendUint32(raw[:len(raw):len(raw)], crc32.ChecksumIEEE(raw))
		state, err := ParseState(statePrefix + base64.RawURLEncoding.EncodeToString(raw))
		if err != nil {
			return
		}
		remains, _, _ := Decode[OldRemains](answer)
		before := state
		if loss := state.rejoin(remains); state.Received() != before.Received() || loss.FirstMessage > loss.LastMessage || loss.Files > before.File.Number {
			t.Errorf("reply %d became %d, with the loss %+v", before.Received(), state.Received(), *loss)
		}
		state.Kept = state.Taken.Number
		if again, err := ParseState(state.Text()); err != nil || again != state {
			t.Errorf("the state did not survive: %v", err)
		}
		told := Additions(nil).withRecall(state.recall(true)).recall()
		if again := Additions(nil).withRecall(told).recall(); !told.Whole || len(told.Series) > MaxSeries || !reflect.DeepEqual(again, told) {
			t.Errorf("the recall %+v became %+v", told, again)
		}
	})
}
