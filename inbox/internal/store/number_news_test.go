package store

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestANumberThatAnotherMachineGaveOutNamesNoOtherReply(t *testing.T) {
	const lost = 3 * marksInNotice
	db, dir, ann := &dumped{memory: newMemory()}, t.TempDir(), newSource(1)
	start := func(folder string) process {
		return startWithLedger(t, []kv.DB{db}, filepath.Join(dir, folder), time.Now())
	}
	post := func(p process, count int) {
		drafts := make([]Draft, count)
		for i := range drafts {
			drafts[i] = Draft{Stream: ann.id, Body: []byte("text")}
		}
		p.ReplyAll(t.Context(), drafts)
	}
	poster, other := start("poster"), start("other")
	db.beforeCommit.Store(new(func(changes kv.Changes) {
		for _, item := range changes.News {
			other.shards[0].heardNews(item)
		}
	}))
	poster.send(ann, []byte("hello"))
	post(poster, 1)
	restore := db.dump()
	post(poster, lost)
	testkit.Must(0, errors.Join(poster.Close(), other.Close()))
	db.beforeCommit.Store(nil)
	restore()
	other = start("other")
	post(other, lost+1)
	if got := testkit.Must(other.Streams(t.Context(), message.StreamID{}, 1))[0]; got.RepliesLost != lost || got.FirstReplyLost != 2 {
		t.Errorf("the other machine tells of %+v", got)
	}
	for number := uint64(1); number <= lost+2; number++ {
		var want error
		if number != 1 && number != lost+2 {
			want = ErrNumberReused
		}
		if err := other.Withdraw(t.Context(), ann.id, number); !errors.Is(err, want) {
			t.Errorf("withdrawing reply %d gave %v", number, err)
		}
	}
}

func TestProcessesOfOneFolderCountAReusedNumberOnce(t *testing.T) {
	const count = 2000
	ledger, id := filepath.Join(t.TempDir(), "ledger"), newSource(1).id
	files := []*markFile{
		&startWithLedger(t, memories(1), ledger, time.Now()).log.numbers,
		&startWithLedger(t, memories(1), ledger, time.Now()).log.numbers,
	}
	for reply := range uint32(2) {
		var marks []replyMark
		for number := range uint64(count) {
			marks = append(marks, replyMark{stream: id, number: number + 1, reply: reply})
		}
		testkit.Must(0, together(len(files), func(i int) error { files[i].record(marks); return nil }))
	}
	if lost, first := files[0].pastOf([]message.StreamID{id})[0].lost(count); lost != count || first != 1 {
		t.Errorf("%d count as lost, from %d", lost, first)
	}
}

func TestAReplyThatIsPostedAgainToAnEmptyStoreIsNotLost(t *testing.T) {
	ledger, id := filepath.Join(t.TempDir(), "ledger"), newSource(1).id
	var p process
	for _, keys := range [][]string{{"a", "b", "c"}, {"a", "b", "other"}} {
		p = startWithLedger(t, memories(1), ledger, time.Now())
		p.send(newSource(1), []byte("hello"))
		for _, key := range keys {
			testkit.Must(p.Reply(t.Context(), id, []byte("text"), key))
		}
	}
	if got := testkit.Must(p.Streams(t.Context(), message.StreamID{}, 1))[0]; got.RepliesLost != 1 || got.FirstReplyLost != 3 {
		t.Errorf("the stream tells of %+v", got)
	}
	if again, other := p.Withdraw(t.Context(), id, 1), p.Withdraw(t.Context(), id, 3); again != nil || !errors.Is(other, ErrNumberReused) {
		t.Errorf("withdrawing the same reply gave %v, and the other %v", again, other)
	}
}

func FuzzMarks(f *testing.F) {
	f.Add(numberNotices([]replyMark{{true, false, false, newSource(1).id, 2, 3, 4}})[0].text)
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, mark := range marksOf(notice{text: text}) {
			if bucket := mark.name().bucket; bucket < 0 || bucket >= markBuckets {
				t.Errorf("%v lies outside the file", mark)
			}
		}
	})
}
