package core

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

var someWrites = []kv.Pair{{Key: []byte("a"), Value: []byte("b")}, {Key: []byte("empty"), Value: []byte{}}, {Key: []byte("gone")}}

func someFrames() (frames [][]byte) {
	entry, _ := Encode(someWrites)
	for _, f := range []frame{
		{kind: kindDial, link: linkID{Dialer: 3}},
		{kind: kindGreeting, greeting: greeting{Term: 2, End: tip{raftlog.Position{Term: 2, Index: 9}, 1}}},
		{kind: kindRoster, greeting: greeting{Roster: firstRoster.Moved(2, 4), Introduced: true}},
		{kind: kindReport, entry: tip{raftlog.Position{Term: 1, Index: 9}, 1}, report: report{Commit: 9, Phase: Current, Timing: timing{Clock: 7, Echo: 5, Lags: true}}},
		{kind: kindHeard, stamp: stamp{Uptime: time.Hour, Echo: 1, stance: stance{LeftOut: 3, Counts: true}}},
		{kind: kindPiece, piece: piece{Term: 1, Copy: 1, Last: true, Mark: Mark{Position: raftlog.Position{Term: 1, Index: 9}}}, leaps: []leap{{Term: termLeap}}, writes: entry[1:]},
		{kind: kindTell, entry: tip{raftlog.Position{Term: 1, Index: 9}, 1}},
		{kind: kindHeardOf, entry: tip{raftlog.Position{Term: 1, Index: 2}, 1}},
		{kind: kindRelease, roster: firstRoster.Moved(2, 4)},
		{kind: kindInquiry, inquiry: inquiry{At: time.Hour}},
		{kind: kindWord, inquiry: inquiry{At: time.Hour, Sure: true}},
		{kind: kindWill, will: will{firstRoster, time.Second}, stamp: stamp{Lease: time.Second}},
		{kind: kindClaim, will: will{Roster: firstRoster}, stamp: stamp{Uptime: time.Hour}},
		{kind: kindReceipt, receipt: receipt{Copy: 1, Pieces: 2}},
		{kind: kindRaft, message: &pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(uint64(1)), Commit: new(uint64(99))}},
		{kind: kindRaft, message: &pb.Message{Type: pb.MsgHeartbeatResp.Enum(), Term: new(uint64(1)), Context: []byte{1}}},
		{kind: kindRaft, message: &pb.Message{
			Type: pb.MsgApp.Enum(), Term: new(uint64(1)), LogTerm: new(uint64(1)), Index: new(uint64(2)), Commit: new(uint64(3)),
			Entries: []*pb.Entry{{Index: new(uint64(3)), Term: new(uint64(1)), Data: entry}},
		}},
		{kind: kindRaft, message: &pb.Message{
			Type: pb.MsgApp.Enum(), Term: new(uint64(1)), LogTerm: new(uint64(1)), Index: new(uint64(2)), Commit: new(uint64(3)),
			Entries: []*pb.Entry{{Index: new(uint64(3)), Term: new(uint64(1)), Data: encodeMove(firstRoster.Moved(3, 4), 0)}},
		}},
	} {
		frames = append(frames, f.encode())
	}
	return frames
}

func FuzzFrame(f *testing.F) {
	for _, encoded := range someFrames() {
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := parseFrame(encoded)
		if err != nil {
			return
		}
		if again, err := parseFrame(parsed.encode()); err != nil || !bytes.Equal(again.encode(), parsed.encode()) {
			t.Errorf("it does not survive encoding: %v", err)
		}
	})
}

func FuzzWrites(f *testing.F) {
	f.Add(appendWrites(nil, someWrites))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		writes, err := parseWrites(encoded)
		if err != nil {
			return
		}
		if again, err := parseWrites(appendWrites(nil, writes)); err != nil || !reflect.DeepEqual(again, writes) {
			t.Errorf("they do not survive encoding: %v", err)
		}
	})
}

// A peer that has the key may halt a replica, but neither end its process nor keep it busy for ever.
func FuzzReceive(f *testing.F) {
	for _, encoded := range someFrames() {
		f.Add(encoded, true)
		f.Add(encoded, false)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, toLeader bool) {
		s := newSim(1, false, whole)
		if s.settle(); s.failure != nil {
			t.Fatal(s.failure)
		}
		from := s.leader()
		to, _ := from.others()
		if toLeader {
			from, to = to, from
		}
		if parsed, err := parseFrame(encoded); err == nil && parsed.kind != kindDial {
			parsed.link = to.replica.peer(from.id).link
			encoded = parsed.encode()
		}
		to.replica.Receive(from.id, encoded)
		s.pass(300 * time.Millisecond)
	})
}

func TestWritesKeepEmptyValuesApartFromDeletions(t *testing.T) {
	entry, _ := Encode(someWrites)
	if got, err := parseWrites(entry[1:]); err != nil || !reflect.DeepEqual(got, someWrites) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestWritesPastALimitAreRefused(t *testing.T) {
	for name, pair := range map[string]kv.Pair{
		"no key": {}, "the mark": Mark{}.Write(), "table 255": {Key: []byte{255}}, "too large": {Key: []byte{1}, Value: make([]byte, MaxCommit)},
	} {
		if _, err := Encode([]kv.Pair{pair}); err == nil {
			t.Errorf("%s is taken", name)
		}
	}
}

func TestAdditionsToAFrameAreSkipped(t *testing.T) {
	want := frame{kind: kindPiece, piece: piece{Term: 3}, leaps: []leap{{Term: 2}}, writes: []byte("rest")}
	later := want.encode()
	later = slices.Insert(later, frameHeader+int(later[frameHeader-1]), []byte("new")...)
	later[frameHeader-1] += byte(len("new"))
	if got, err := parseFrame(later); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAReportIsReadWithAndWithoutItsPairsBeginning(t *testing.T) {
	t.Parallel()
	sent := frame{kind: kindReport, succeeds: true, report: report{Commit: 9}, entry: tip{raftlog.Position{Term: 1, Index: 7}, 1}}
	encoded := sent.encode()
	if got, err := parseFrame(encoded); err != nil || got.entry != sent.entry || !got.succeeds {
		t.Errorf("it is read as %+v: %v", got.entry, err)
	}
	added := binary.Size(sent.entry) + binary.Size(sent.succeeds)
	encoded[frameHeader-1] -= byte(added)
	if got, err := parseFrame(encoded[:len(encoded)-added]); err != nil || got.report != sent.report || got.succeeds || got.entry != (tip{}) {
		t.Errorf("an earlier release's is read as %+v: %v", got, err)
	}
}
