package store

import (
	"fmt"
	"slices"
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func (m *machines) wantLost(lost, first uint64) {
	m.t.Helper()
	for range 2 {
		if got := m.summary(); got.RepliesLost != lost || got.FirstReplyLost != first {
			m.t.Errorf("it tells of %d from number %d, for %d from %d", got.RepliesLost, got.FirstReplyLost, lost, first)
		}
	}
}

// A process has confirmed three replies. It is down while a restore loses the last two, and another process uses their numbers.
func TestALateProcessCountsTheLostRepliesWhoseNumbersOthersHaveUsed(t *testing.T) {
	for _, c := range []struct {
		others, own []string // the keys that are posted while it is down, and before it first lists
		lost, first uint64
	}{
		{nil, nil, 2, 2},
		{[]string{"x"}, nil, 2, 2},
		{[]string{"x"}, []string{"y"}, 2, 2},
		{[]string{"x", "c"}, nil, 1, 2},
		{[]string{"b", ""}, nil, 1, 3},
		{[]string{"x", "", "z"}, []string{"y"}, 2, 2},
		{[]string{"b", "c", "d"}, []string{""}, 0, 0},
		{append([]string{"b", "x"}, slices.Repeat([]string{""}, 3*trailPage)...), []string{"y"}, 1, 3},
	} {
		for _, trimmed := range []bool{false, true} {
			t.Run(fmt.Sprint(c, trimmed), func(t *testing.T) {
				m := newMachines(t)
				restore := m.begin("late")
				m.post("b", "c")
				m.wantLost(0, 0)
				other := m.run(restore, "other")
				if m.post(c.others...); trimmed {
					other.take(m.ann)
					other.trimAll()
				}
				m.run(nil, "late")
				m.post(c.own...)
				m.wantLost(c.lost, c.first)
			})
		}
	}
}

func TestALateProcessCountsNoReplyThatWasPostedAgainToAnEmptyStore(t *testing.T) {
	var keys []string
	for i := range 3 * trailPage {
		keys = append(keys, fmt.Sprint(i))
	}
	for _, marked := range []bool{true, false} {
		m := newMachines(t)
		empty := m.db.dump()
		m.run(nil, "late").send(newSource(1), []byte("hello"))
		m.post(keys...)
		first := m.db.dump()
		m.run(empty, "other").send(newSource(1), []byte("hello"))
		m.post(keys...)
		for k, value := range m.db.copy() {
			if k[0] == tableKey && !marked { // as format 4 left it
				m.db.rows[k] = value[:len(value)-8]
			}
		}
		m.run(nil, "late")
		m.wantLost(0, 0)
		m.run(first, "late")
		m.wantLost(0, 0)

		m.run(empty, "other").send(newSource(1), []byte("hello"))
		m.post(slices.Concat(keys[:4], []string{"another"}, keys[5:])...)
		m.run(nil, "late")
		m.wantLost(1, 5)
	}
}

func TestAListingBetweenACommitAndItsNewsCountsNothingTwice(t *testing.T) {
	m := newMachines(t)
	restore := m.begin("late")
	m.post("b", "c")
	m.run(restore, "other")
	m.post("x", "c")
	m.run(nil, "late", "other")
	m.wantLost(1, 2)
	for _, key := range []string{"x", "c"} { // a repeat brings the same news
		testkit.Must(m.running[1].Reply(t.Context(), m.ann.id, []byte("text"), key))
	}
	m.wantLost(1, 2)
}

func TestALateProcessComparesEveryStreamOfAListing(t *testing.T) {
	const count = 2*comparedAtOnce + 1
	m := newMachines(t)
	p := m.run(nil, "late")
	drafts := make([]Draft, count)
	testkit.Must(0, together(count, func(i int) error {
		drafts[i].Stream = newSource(i).id
		p.send(newSource(i), []byte("hello"))
		return nil
	}))
	restore := m.db.dump()
	p.ReplyAll(t.Context(), drafts)
	m.run(restore, "other").ReplyAll(t.Context(), drafts)
	var lost uint64
	for _, summary := range testkit.Must(m.run(nil, "late").Streams(t.Context(), message.StreamID{}, count)) {
		lost += summary.RepliesLost
	}
	if lost != count {
		t.Errorf("it tells of %d", lost)
	}
}

// A few replies without keys make the trail of keys forget its oldest page before that of replies does.
func TestHeldRepliesAreNotCalledLostOnceTheirKeysAreForgotten(t *testing.T) {
	m := newMachines(t)
	p := m.run(nil, "only")
	p.send(m.ann, []byte("hello"))
	drafts := make([]Draft, remembered+2*trailPage)
	for i := range drafts {
		if drafts[i].Stream = m.ann.id; i >= trailPage-1 {
			drafts[i].Key = fmt.Sprint(i)
		}
	}
	p.ReplyAll(t.Context(), drafts)
	if got := m.summary(); got.Replies != uint64(len(drafts)) {
		t.Fatalf("the stream is %+v", got)
	}
	m.wantLost(0, 0)
}
