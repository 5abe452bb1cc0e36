package store

import (
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestABacklogOfChatPassesFiles(t *testing.T) {
	const files = 100
	db := newMemory()
	p := start(t, db, roomy)
	inOneLane := func(number int) *source { return newSource(number << 8) }
	groups, held, resume := p.shards[0].lane.groups, make(chan bool), make(chan bool)
	db.beforeCommit.Store(new(func(kv.Changes) {
		db.beforeCommit.Store(nil)
		held <- true
		<-resume
	}))
	finished := make(chan error)
	go func() { p.send(inOneLane(0), []byte("first")); finished <- nil }()
	<-held
	go func() {
		finished <- together(files, func(i int) error {
			p.attach(inOneLane(2+i), message.AttachmentID{1}, make([]byte, message.ChunkSize))
			return nil
		})
	}()
	testkit.Eventually(t, "the files to wait", func() bool { return len(groups.bulk) == files })
	behind := inOneLane(1)
	go func() { p.send(behind, repeated(100, string(make([]byte, 1000)))...); finished <- nil }()
	testkit.Eventually(t, "the backlog to wait", func() bool { return len(groups.bulk)+len(groups.backlogs) > files })
	close(resume)
	for range 3 {
		testkit.Must(0, <-finished)
	}
	first, ahead := testkit.Must(p.ReadStream(t.Context(), behind.id, Ref{}, 1))[0].Place, 0
	for i := range files {
		if testkit.Must(p.ReadStream(t.Context(), inOneLane(2+i).id, Ref{}, 1))[0].Place < first {
			ahead++
		}
	}
	if ahead > files/2 {
		t.Errorf("the backlog waited for %d files of %d", ahead, files)
	}
}

func TestBacklogsOfChatHoldUpNoOtherChat(t *testing.T) {
	g := newGrouper(groupBytes)
	for range 200 {
		op := &operation{fromSource: true, chat: true, bytes: 2 * bulkSize}
		g.queueFor(op) <- op
	}
	chat := &operation{fromSource: true, chat: true, bytes: 100}
	g.queueFor(chat) <- chat
	if group := g.next(nil, nil); len(g.sources) > 0 || len(group) > 20 {
		t.Errorf("a group of %d leaves %d small operations waiting", len(group), len(g.sources))
	}
}
