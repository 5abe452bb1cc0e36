package inbox

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// rationed is a database that cannot be read without a turn, and gives none after a commit that writes while it is armed.
type rationed struct {
	stalling
	armed atomic.Bool
}

func (r *rationed) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	var made kv.Changes
	err := r.stalling.Update(ctx, func(tx kv.Tx) (_ kv.Changes, err error) {
		made, err = change(tx)
		return made, err
	})
	if len(made.Writes) > 0 && r.armed.Swap(false) {
		r.Lock()
	}
	return err
}

func (r *rig) awaitRest() {
	r.eventually("all rest", func() bool { return r.sessionsThat(func(s *session) bool { return s.saving || s.out.running }) == 0 })
}

func TestAReplyNeedsNoTurnAfterItsCommit(t *testing.T) {
	t.Parallel()
	db := &rationed{stalling: stalling{DB: must(onDisk(vfs.NewMem())())}}
	r := oneOfSeveralOn(t, db)
	source := r.source()
	check(r.send(source, "ask"))
	r.awaitRest()
	db.armed.Store(true)
	defer db.Unlock()
	must(r.Reply(r.ctx, source.State().ID(), []byte("answer"), ""))
	if reply := must(source.Receive(r.ctx)); string(reply.Body) != "answer" {
		t.Errorf("got %q", reply.Body)
	}
}

func TestFramesThatComeTogetherShareACommit(t *testing.T) {
	t.Parallel()
	db := &rationed{stalling: stalling{DB: must(onDisk(vfs.NewMem())())}}
	r := oneOfSeveralOn(t, db)
	conn := r.rawHello(r.newState())
	defer conn.Close()
	r.expect(conn, message.KindMark, message.KindWelcome)
	r.awaitRest()
	db.armed.Store(true)
	defer db.Unlock()
	check(message.WriteFrames(conn, messageFrame([]byte("one")), messageFrame([]byte("two")), messageFrame([]byte("three"))))
	r.eventually("a receipt", func() bool { return r.metrics.receipts.Load() > 0 })
	if saved := r.metrics.receipts.Load(); saved != 3 {
		t.Errorf("the commit had %d of 3 messages", saved)
	}
}

func TestADeposedLeaderSendsNoReplyThatItCouldNotCommit(t *testing.T) {
	t.Parallel()
	peers := startPeers(t)
	deposed, other := peers[0], peers[1]
	state := deposed.newState()
	for store.DatabaseOf(state.ID(), peerShards) != 0 {
		state = deposed.newState()
	}
	source := deposed.resume(state)
	check(deposed.send(source, "ask"))
	deposed.awaitRest()
	deposed.cut.Store(true)
	brief, cancel := context.WithTimeout(deposed.ctx, time.Second)
	defer cancel()
	if _, err := deposed.Reply(brief, state.ID(), []byte("never saved"), ""); !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, kv.ErrUnavailable) {
		t.Fatalf("a leader that is cut off answered %v", err)
	}
	other.eventually("a new leader", func() bool {
		_, err := other.Reply(other.ctx, state.ID(), []byte("saved"), "key")
		return err == nil
	})
	deposed.cut.Store(false)
	if reply := must(source.Receive(deposed.ctx)); string(reply.Body) != "saved" || reply.Number != 1 {
		t.Errorf("reply %d is %q", reply.Number, reply.Body)
	}
}
