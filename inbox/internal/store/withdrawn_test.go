package store

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

// machines is an inbox whose processes each have a folder, and which has one source.
type machines struct {
	t       *testing.T
	db      *dumped
	dir     string
	now     time.Time
	ann     *source
	running []process
}

func newMachines(t *testing.T) *machines {
	m := &machines{t: t, db: &dumped{memory: newMemory()}, dir: t.TempDir(), now: time.Now(), ann: newSource(1)}
	m.db.beforeCommit.Store(new(func(changes kv.Changes) {
		for _, p := range m.running {
			for _, item := range changes.News {
				p.shards[0].heardNews(item)
			}
		}
	}))
	return m
}

// run stops all processes, restores any dump, and starts those of some folders a minute later. It returns the first.
func (m *machines) run(restore func(), folders ...string) process {
	for _, p := range m.running {
		testkit.Must(0, p.Close())
	}
	if m.running, m.now = nil, m.now.Add(time.Minute); restore != nil {
		restore()
	}
	for _, folder := range folders {
		m.running = append(m.running, startWithLedger(m.t, []kv.DB{m.db}, filepath.Join(m.dir, folder), m.now))
	}
	return m.running[0]
}

func (m *machines) post(keys ...string) {
	for _, key := range keys {
		testkit.Must(m.running[0].Reply(m.t.Context(), m.ann.id, []byte("text"), key))
	}
}

// begin posts one reply through the first of some folders' processes, and makes a dump.
func (m *machines) begin(folders ...string) (restore func()) {
	m.run(nil, folders...).send(m.ann, []byte("hello"))
	m.post("")
	return m.db.dump()
}

func (m *machines) withdraw() { testkit.Must(0, m.running[0].Withdraw(m.t.Context(), m.ann.id, 1)) }

func (m *machines) deliver() Reply {
	return testkit.Must(m.running[0].Pending(m.t.Context(), m.ann.id, message.Position{}, 1))[0]
}

// resume has the source connect from a state that has passed a reply, which must count as taken only if it got the text.
func (m *machines) resume(p process, got Reply) {
	m.t.Helper()
	testkit.Must(p.Append(m.t.Context(), Batch{Stream: m.ann.id, First: true, Marks: message.Marks{Taken: got.Position, Kept: 1}}))
	if reply := testkit.Must(p.Replies(m.t.Context(), m.ann.id, 0, 1))[0]; reply.Taken == got.Withdrawn || reply.Withdrawn != got.Withdrawn {
		m.t.Errorf("the source got %+v, and the inbox has %+v", got, reply)
	}
}

// The second restore takes away what the store had noted.
func TestEveryMachineHearsThatAWithdrawnReplyHasBeenSentAfterAll(t *testing.T) {
	m := newMachines(t)
	restore := m.begin("first", "second")
	m.withdraw()
	m.run(restore, "first", "second")
	got := m.deliver()
	m.resume(m.run(restore, "second"), got)
}

func TestALateProcessSparesARestoredReplyThatItsSourceHas(t *testing.T) {
	for _, sender := range []string{"first", "one that never heard of the deletion"} {
		m := newMachines(t)
		restore := m.begin("first", "late")
		m.withdraw()
		m.run(restore, sender)
		got := m.deliver()
		m.resume(m.run(nil, "late"), got)
	}
}

func TestAReplyThatWasSentInVainBeforeItsBackupIsNotTaken(t *testing.T) {
	for _, clock := range []time.Duration{0, time.Hour, -time.Hour} {
		m := newMachines(t)
		m.begin("only")
		m.now = m.now.Add(2 * time.Hour)
		m.run(nil, "only")
		m.deliver()
		restore := m.db.dump()
		if m.now = m.now.Add(clock); clock != 0 {
			m.run(nil, "only")
		}
		m.withdraw()
		got := m.deliver()
		m.resume(m.run(restore, "only"), got)
	}
}

// A process that missed the sending in vain hears that the source is then told of the deletion.
func TestTheLastThatASourceWasSentOfAReplyCounts(t *testing.T) {
	for _, teller := range []string{"first", "late"} {
		m := newMachines(t)
		held := m.begin("first", "late")
		m.withdraw()
		deleted := m.db.dump()
		m.run(held, "first")
		m.deliver()
		sentInVain := m.db.dump()
		m.run(deleted, teller, map[string]string{"first": "late", "late": "first"}[teller])
		got := m.deliver()
		m.resume(m.run(sentInVain, "late"), got)
	}
}

func TestAReplyThatWasTakenAndThenDeletedStaysTaken(t *testing.T) {
	m := newMachines(t)
	restore := m.begin("only")
	m.withdraw()
	p := m.run(restore, "only")
	got := m.deliver()
	m.resume(p, got)
	m.withdraw()
	m.deliver() // as for a source that lists all its replies
	m.resume(m.run(restore, "only"), got)
}

// unwritable fails each transaction that writes, once it has an error.
type unwritable struct {
	kv.DB
	err error
}

func (u *unwritable) Update(ctx context.Context, turn kv.Turn, expect [][]byte, change func(kv.Tx) (kv.Changes, error)) error {
	return u.DB.Update(ctx, turn, expect, func(tx kv.Tx) (kv.Changes, error) {
		changes, err := change(tx)
		if len(changes.Writes) > 0 && u.err != nil {
			return kv.Changes{}, u.err
		}
		return changes, err
	})
}

func TestAReplyGoesOutUnrecordedOnlyFromAFullDatabase(t *testing.T) {
	m := newMachines(t)
	m.begin("first")
	db := &unwritable{DB: m.db}
	p := startWithLedger(t, []kv.DB{db}, "", m.now.Add(time.Minute))
	db.err = kv.ErrUnavailable
	if replies, err := p.Pending(t.Context(), m.ann.id, message.Position{}, 1); len(replies) > 0 || !errors.Is(err, db.err) {
		t.Errorf("a failed commit gave %v, %v", replies, err)
	}
	db.err = kv.ErrFull
	if replies, err := p.Pending(t.Context(), m.ann.id, message.Position{}, 1); len(replies) != 1 || err != nil {
		t.Errorf("a full database gave %v, %v", replies, err)
	}
}

func TestARestoredFileIsDeletedAgainOnlyIfItsSourcePassedItAsDeleted(t *testing.T) {
	for _, namedAfterAll := range []bool{false, true} {
		m := newMachines(t)
		p := m.run(nil, "first", "late")
		p.send(m.ann, []byte("hello"))
		testkit.Must(p.replyFile(m.ann, "file", ""))
		restore := m.db.dump()
		m.withdraw()
		got := m.deliver()
		if m.run(restore, "first"); namedAfterAll {
			got = m.deliver()
		}
		p = m.run(nil, "late")
		testkit.Must(p.Append(t.Context(), Batch{Stream: m.ann.id, First: true, Marks: message.Marks{Taken: got.Position, Kept: 1}}))
		if reply := testkit.Must(p.Replies(t.Context(), m.ann.id, 0, 1))[0]; reply.Taken || reply.Withdrawn == namedAfterAll {
			t.Errorf("the source got %+v, and the inbox has %+v", got, reply)
		}
	}
}
