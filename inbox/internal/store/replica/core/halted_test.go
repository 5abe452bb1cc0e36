package core

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

func TestANoticeCoversOnlyALogOfItsStoreThatItHasNotGivenUp(t *testing.T) {
	saved := raftlog.Record{Head: raftlog.Head{Origin: 7, Founders: [3]uint64{1, 3, 5}, Commit: 1}}
	for index := range uint64(3) {
		saved.Entries = append(saved.Entries, &pb.Entry{Index: new(index + 1), Term: new(uint64(1))})
	}
	leapAfter := func(index int) [4]leap { return [4]leap{{tipOf(saved.Entries[index-1]), 1 + termLeap}} }
	for name, c := range map[string]struct {
		notice Notice
		covers bool
	}{
		"its store":                       {Notice{Origin: 7, Founders: saved.Founders}, true},
		"another store":                   {Notice{Origin: 8, Founders: saved.Founders}, false},
		"another restore":                 {Notice{Origin: 7, Founders: [3]uint64{9, 3, 5}}, false},
		"a leap after its end":            {Notice{Origin: 7, Leaps: leapAfter(3)}, true},
		"a leap before a possible commit": {Notice{Origin: 7, Leaps: leapAfter(2)}, false},
	} {
		if c.notice.Covers(saved) != c.covers {
			t.Errorf("a notice of %s covers it: %v", name, !c.covers)
		}
	}
}
