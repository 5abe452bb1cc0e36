package message

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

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

// Each file was written by the last commit that had its version.
func TestEveryEarlierStateOpensWhole(t *testing.T) {
	for version, want := range map[int]string{
		1: "7 5 5 0 0 ", 2: "7 5 5 0 0 ", 3: "7 5 5 0 0 ", 4: "7 3 3 0 0 ", 5: "7 3 5 2 5 former.test:2", 6: "7 3 5 2 5 former.test:2",
	} {
		s := testkit.Must(ParseState(string(testkit.Must(os.ReadFile(fmt.Sprintf("testdata/state-v%d.txt", version))))))
		if got := fmt.Sprint(s.Saved.Number, s.Kept, s.Received(), s.File.Number, s.Rejoin, " ", s.Former); got != want {
			t.Errorf("version %d has %q", version, got)
		}
		if s.Secret != (Secret{1}) || s.Inbox.HostPort != "inbox.test:1" || s.Marks != SetOf(OldMark) || s.recent.base.marks != s.Marks || s.Signs() != (version > 2) {
			t.Errorf("version %d has the wrong secret, address or marks", version)
		}
		if testkit.Must(ParseState(s.Text())) != s {
			t.Errorf("version %d changed as it was stored again", version)
		}
	}
}

// fullState has the longest addresses, the most marks and a full list.
func fullState() State {
	longest := strings.Repeat("h", maxHost) + ":65535"
	state := NewState(Address{HostPort: longest}, time.Now())
	state.Former = longest
	marks := func(count int) (set MarkSet) {
		for range count {
			set = set.With(SetOf(Mark{Count: 1 << 27}.Next()))
		}
		return set
	}
	tally := Tally{1 << 40, 1 << 39, 1 << 38}
	state.covered = tally
	for number := range uint64(2 * MaxRecent) {
		state.recent.add(Item{ItemKind(1 + number%4), 1<<40 + number, Print(testkit.Random(8))}, checkpoint{marks(maxGroupMarks), 1 << 40, tally})
	}
	state.Marks, state.Replay, state.received, state.Reader, state.recent.beforeLoss = marks(MaxMarks), 1, 2, Reader{3, 4}, groups
	return state
}

func TestAStateStaysSmallWhateverItHasBeenThrough(t *testing.T) {
	state := fullState()
	if text := state.Text(); len(text) >= 4000 || len(state.Recent()) != MaxRecent || testkit.Must(ParseState(text)) != state {
		t.Errorf("a state of %d bytes did not come back, or is too long", len(text))
	}
	hello := state.helloFrame(&declined{}, true)
	if size := len(Encode(nil, hello.Fields)) + len(hello.Payload); size > maxOtherSize-64 {
		t.Errorf("its hello has %d bytes", size)
	}
}

// The checksum hides a state's content from FuzzParseState, so here it is always right.
func FuzzStateContent(f *testing.F) {
	for _, text := range []string{fullState().Text(), string(testkit.Must(os.ReadFile("testdata/state-v6.txt")))} {
		prefix, encoded, _ := strings.Cut(strings.TrimSpace(text), ":")
		raw := testkit.Must(base64.RawURLEncoding.DecodeString(encoded))
		f.Add(prefix[len(prefix)-1], raw[:len(raw)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, version byte, raw []byte) {
		raw = binary.BigEndian.AppendUint32(slices.Clip(raw), crc32.ChecksumIEEE(raw))
		state, err := ParseState(fmt.Sprintf("lanternpost-stream-v%c:%s", version, base64.RawURLEncoding.EncodeToString(raw)))
		if err != nil {
			return
		}
		found := state.assess(Remains{Has: make([]bool, len(state.Recent()))})
		passed := state
		if passed.pass(found); passed.Received() != state.Received() {
			t.Errorf("reply %d became %d", state.Received(), passed.Received())
		}
		for _, state := range []State{state, passed} {
			if again, err := ParseState(state.Text()); err != nil || again != state {
				t.Errorf("the state did not survive: %v", err)
			}
		}
	})
}

func TestAStateOfVersion1MayHaveSentFiles(t *testing.T) {
	s, _, _, err := decodeOldState("lanternpost-stream-v1", Encode(nil, storedStateV1{Expiry: 1}))
	if err != nil || !s.Marks.Has(OldMark) {
		t.Errorf("it has the marks %x: %v", s.Marks, err)
	}
}

func TestAnEarlierStateSkipsNoReplyOnTheStoresWord(t *testing.T) {
	for version := 1; version <= 7; version++ {
		s := testkit.Must(ParseState(string(testkit.Must(os.ReadFile(fmt.Sprintf("testdata/state-v%d.txt", version))))))
		skip, based := s.Skip, s
		if based.pass(&finding{Remains: Remains{Extent: Extent{Replies: 9, HasBase: true}}}); based.Skip > s.Taken.Number {
			t.Errorf("version %d has had %d replies, and skips %d", version, s.Taken.Number, based.Skip)
		}
		if s.pass(&finding{Remains: Remains{Extent: Extent{Replies: 9}}}); skip != 0 || s.Skip != 0 {
			t.Errorf("version %d skips %d replies, and %d after a loss", version, skip, s.Skip)
		}
	}
}

func TestAStateOfVersion7OpensWhole(t *testing.T) {
	s := testkit.Must(ParseState(string(testkit.Must(os.ReadFile("testdata/state-v7.txt")))))
	if got := fmt.Sprint(s.Saved.Number, s.Kept, s.Received(), s.Replay, s.Losses, len(s.Recent()), " ", s.Former); got != "140 3 5 6 2 101 former.test:2" {
		t.Errorf("it has %q", got)
	}
	if s.Marks != SetOf(Mark{Count: 142}, Mark{Count: 143}) || s.recent.base.marks != SetOf(Mark{Count: 41}) || testkit.Must(ParseState(s.Text())) != s {
		t.Error("it has the wrong marks, or changed as it was stored again")
	}
}

func TestAStateOfVersion8OpensWhole(t *testing.T) {
	s := testkit.Must(ParseState(string(testkit.Must(os.ReadFile("testdata/state-v8.txt")))))
	if s.covered != (Tally{LastMessage: 2, Messages: 2, Files: 1}) || len(s.Recent()) != 3 || s.Inbox.HostPort != "inbox.test:1" {
		t.Errorf("it has %+v and %v", s.covered, s.Recent())
	}
	if s.Marks.Len() != 1 || testkit.Must(ParseState(s.Text())) != s {
		t.Error("it has other marks, or changed as it was stored again")
	}
}
